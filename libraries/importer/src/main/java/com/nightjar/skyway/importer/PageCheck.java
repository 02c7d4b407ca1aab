package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Detects a JSON zone file that is one page of a longer download. The other zones stay open. */
final class PageCheck {
  /** In lower case and without separators, as are the other names. */
  private static final Set<String> CONTINUATION_NAMES =
      Set.of(
          "exceededtransferlimit",
          "hasmore",
          "truncated",
          "next",
          "nextlink",
          "odatanextlink",
          "nextpage",
          "nextpagetoken",
          "nextcursor");

  private static final Set<String> TOTAL_NAMES =
      Set.of(
          "numbermatched",
          "numberreturned",
          "totalfeatures",
          "total",
          "totalcount",
          "totalelements",
          "totalitems");

  private static final List<String> ITEM_FIELDS = List.of("geometry", "volumes", "extents");

  private final ImportContext context;
  private final int itemCount;

  private PageCheck(ImportContext context, int itemCount) {
    this.context = context;
    this.itemCount = itemCount;
  }

  /** Reports each attribute outside the zones of {@code root} that announces further zones. */
  static void rejectMissingPages(JsonField root, ImportContext context) {
    int itemCount =
        Math.max(
            root.findObjectsWithField(ITEM_FIELDS).size(),
            GeoJsonFeature.listFeatures(root).size());
    new PageCheck(context, itemCount).checkEnvelope(root);
  }

  private void checkEnvelope(JsonField value) {
    if (value.node().isArray()) {
      value.listElements().forEach(this::checkEnvelope);
    }
    if (ITEM_FIELDS.stream().anyMatch(value.node()::has)) {
      return;
    }
    for (String name : value.listFieldNames()) {
      JsonField field = value.getField(name);
      if (context.options().ignoredAttributes().contains(name)) {
        continue;
      }
      if (announcesFurtherItems(name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", ""), field)) {
        context.rejectZone(
            "the rest of the download",
            RequestException.createInvalid(
                "%.200s is %.80s, so the file's %d features are only one page; download all pages, then remove \"%.80s\"%s",
                field.path(), field.node(), itemCount, name, FreeFormAttributes.OPTION_HINT));
      } else {
        checkEnvelope(field);
      }
    }
  }

  private boolean announcesFurtherItems(String name, JsonField field) {
    if (name.equals("links") && field.node().findValuesAsText("rel").contains("next")) {
      return true;
    }
    return TOTAL_NAMES.contains(name)
        ? field.node().asLong() > itemCount
        : CONTINUATION_NAMES.contains(name) && field.node().asBoolean(true);
  }
}
