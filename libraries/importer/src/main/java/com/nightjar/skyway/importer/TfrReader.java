package com.nightjar.skyway.importer;

import com.uber.h3core.util.LatLng;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the FAA's temporary flight restrictions in XNOTAM. Each notice is one zone. */
final class TfrReader {
  private static final AllowList GROUP_CHILDREN = AllowList.parseNames("Add");
  private static final Pattern DEGREES = Pattern.compile("(\\d{1,3}(?:\\.\\d{1,20})?)([NSEW])");

  /** A merged outline has a vertex for each 10 degrees of an arc, and so lies inside the arc. */
  private static final double SAGITTA_PER_RADIUS = 1 - Math.cos(Math.toRadians(5));

  private final ImportContext context;

  TfrReader(ImportContext context) {
    this.context = context;
  }

  List<Feature> readFeatures(XmlElement root) {
    List<Feature> features = new ArrayList<>();
    root.listChildren("Group").forEach(group -> group.requireKnownChildren(GROUP_CHILDREN));
    for (XmlElement notice : listDescendants(root, "Not")) {
      XmlElement id = notice.getChild("NotUid");
      String name =
          id.getChild("dateIndexYear").getText().text()
              + "/"
              + id.getChild("noSeqNo").getText().text();
      context
          .readArea(
              name,
              PlanLabels.createLabel(name, name),
              AreaRole.CLOSURE,
              () -> readVolumes(name, notice))
          .map(area -> area.withReason(notice.getField("txtDescrPurpose").text()).withId(name))
          .ifPresent(features::add);
    }
    return features;
  }

  private List<Volume> readVolumes(String name, XmlElement notice) {
    List<Volume> volumes = new ArrayList<>();
    for (XmlElement group : requireChildren(notice.getChild("TfrNot"), "TFRAreaGroup")) {
      XmlElement area = group.getChild("aseTFRArea");
      for (XmlElement outline : requireChildren(group, "abdMergedArea")) {
        Shape shape = readShape(outline, group);
        volumes.add(
            context.isFootprintOnly()
                ? new Volume(shape, null, null, List.of(Period.PERMANENT))
                : new Volume(
                    shape,
                    readHeight(area, "Lower"),
                    readHeight(area, "Upper"),
                    readPeriods(name, area, readPeriod(notice, Period.PERMANENT))));
      }
    }
    return volumes;
  }

  private Shape readShape(XmlElement outline, XmlElement group) {
    List<LatLng> ring = new ArrayList<>();
    for (XmlElement vertex : outline.listChildren("Avx")) {
      TextField type = vertex.getField("codeType");
      if (!List.of("", "GRC", "RHL").contains(type.text())) {
        throw type.createError("GRC or RHL");
      }
      ring.add(
          Shape.createLocation(
              vertex.path(),
              readDegrees(vertex.getField("geoLat"), "NS"),
              readDegrees(vertex.getField("geoLong"), "EW")));
    }
    double radiusMeters =
        listDescendants(group, "Avx").stream()
            .filter(vertex -> vertex.getField("valRadiusArc").isPresent())
            .mapToDouble(vertex -> readMeters(vertex, "RadiusArc"))
            .reduce(0, Math::max);
    ImportOptions.requireRange("the radius in metres", radiusMeters, 0, Shape.MAX_RADIUS_METERS);
    Shape polygon = Polygons.createPolygon(outline.path(), List.of(ring), context);
    return new Shape(
        polygon.geometry(), polygon.marginMeters() + radiusMeters * SAGITTA_PER_RADIUS);
  }

  /** {@code hemispheres} has the letter of the positive one, and then that of the negative one. */
  private static double readDegrees(TextField field, String hemispheres) {
    Matcher matcher = DEGREES.matcher(field.text());
    if (!matcher.matches() || !hemispheres.contains(matcher.group(2))) {
      throw field.createError("decimal degrees and one of the letters " + hemispheres);
    }
    return Double.parseDouble(matcher.group(1))
        * (hemispheres.startsWith(matcher.group(2)) ? 1 : -1);
  }

  private @Nullable Height readHeight(XmlElement area, String limit) {
    TextField code = area.getField("codeDistVer" + limit);
    return switch (code.text()) {
      case "HEI" -> new Height(readMeters(area, "DistVer" + limit), Height.Reference.GROUND);
      case "ALT", "STD" -> context.findSeaLevelLimit(readMeters(area, "DistVer" + limit));
      case "" -> null;
      default -> throw code.createError("HEI, ALT or STD");
    };
  }

  private static double readMeters(XmlElement element, String quantity) {
    TextField unit = element.getField("uom" + quantity);
    return element.getField("val" + quantity).readNumber()
        * switch (unit.text()) {
          case "M" -> 1;
          case "KM" -> 1000;
          case "NM" -> 1852;
          case "FT" -> Height.METERS_PER_FOOT;
          case "FL" -> 100 * Height.METERS_PER_FOOT;
          default -> throw unit.createError("M, KM, NM, FT or FL");
        };
  }

  private List<Period> readPeriods(String name, XmlElement area, Period validity) {
    List<XmlElement> groups = area.listChildren("ScheduleGroup");
    if (groups.stream()
        .anyMatch(group -> group.getField("isTimeSeparate").text().equalsIgnoreCase("true"))) {
      context.addWarning(
          "\"%s\" is closed day and night: its daily times have no defined time zone"
              .formatted(name));
      return List.of(validity);
    }
    return groups.isEmpty()
        ? List.of(validity)
        : groups.stream().map(group -> readPeriod(group, validity)).toList();
  }

  private static Period readPeriod(XmlElement element, Period defaults) {
    return new Period(
        readTime(element.getField("dateEffective"), defaults.start()),
        readTime(element.getField("dateExpire"), defaults.end()),
        List.of());
  }

  /** The times are UTC. {@code codeTimeZone} only selects how the FAA displays them. */
  private static @Nullable Instant readTime(TextField field, @Nullable Instant defaultTime) {
    return field.isPresent()
        ? new TextField(field.path(), field.text().replaceFirst("Z?$", "Z")).readTime()
        : defaultTime;
  }

  private static List<XmlElement> requireChildren(XmlElement parent, String name) {
    List<XmlElement> children = parent.listChildren(name);
    return children.isEmpty() ? List.of(parent.getChild(name)) : children;
  }

  private static List<XmlElement> listDescendants(XmlElement ancestor, String name) {
    return ancestor.streamDescendants().filter(element -> element.getName().equals(name)).toList();
  }
}
