package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Detects a JSON zone file that is one page of a longer download. The other zones stay open. */
final class PageCheck {
  /** In lower case and without separators, as are the other names. */
  private static final Pattern CONTINUATION_NAME =
      Pattern.compile(
          "exceededtransferlimit|(is)?truncated|hasmore\\w*|continuation(token)?|(odata|has)?(next|prev|previous)(page|records)?(link|ur[li]|href|token|cursor|offset|marker)?");

  private static final Pattern ITEM_COUNT_NAME =
      Pattern.compile(
          "(number)?matched|number(returned|offeatures)|nhits|(odata|feature|record)?count|recordstotal|total(count|elements|entries|features|hits|items|records|results|rows)?");

  private static final Pattern PAGE_COUNT_NAME =
      Pattern.compile("(total|num|numberof)pages|lastpage|pagecount|(current)?page(no|number)?");

  private static final Pattern OFFSET_NAME = Pattern.compile("(result)?offset|skip|startindex");

  private static final Pattern PAGE_SIZE_NAME =
      Pattern.compile("limit|pagesize|(items)?perpage|max(features|results|recordcount)");

  private static final List<String> ITEM_FIELDS = List.of("geometry", "volumes", "extents");

  private final ImportContext context;
  private final int itemCount;
  private boolean isReported;

  private PageCheck(ImportContext context, int itemCount) {
    this.context = context;
    this.itemCount = itemCount;
  }

  /** Reports the first attribute outside the zones of {@code root} that announces further zones. */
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
      if (isReported || context.options().ignoredAttributes().contains(name)) {
        continue;
      }
      if (announcesFurtherItems(name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", ""), field)) {
        isReported = true;
        context.rejectZone(
            "the rest of the download",
            PublishedZone.UNKNOWN_LABEL,
            RequestException.createInvalid(
                "%.200s is %.80s, so the file's %d features are only one page; download all pages, then remove \"%.80s\"%s",
                field.path(), field.node(), itemCount, name, FreeFormAttributes.OPTION_HINT));
      } else {
        checkEnvelope(field);
      }
    }
  }

  private boolean announcesFurtherItems(String name, JsonField field) {
    if (name.equals("links")
        && field.node().findValuesAsText("rel").stream()
            .anyMatch(List.of("next", "prev", "previous")::contains)) {
      return true;
    }
    if (CONTINUATION_NAME.matcher(name).matches()) {
      return field.node().isContainerNode()
          ? !field.node().isEmpty()
          : field.node().asBoolean(true);
    }
    double count = field.node().asDouble();
    return count == Math.rint(count)
        && ((PAGE_COUNT_NAME.matcher(name).matches() && count > 1)
            || (OFFSET_NAME.matcher(name).matches() && count > 1)
            || (ITEM_COUNT_NAME.matcher(name).matches() && count > itemCount)
            || (PAGE_SIZE_NAME.matcher(name).matches() && count > 0 && count == itemCount));
  }
}
