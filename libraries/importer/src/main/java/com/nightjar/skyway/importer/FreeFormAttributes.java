package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks the attributes that a format leaves to each publisher, such as GeoJSON properties. No
 * allow-list can hold them all, so each unread one is reported, and refused if its name suggests a
 * quantity that nothing else determines.
 */
final class FreeFormAttributes {
  /** Ends a refusal. */
  static final String OPTION_HINT = ", or name it in --ignore-attributes";

  /** What an attribute can state, and the words by which its name suggests that. */
  enum Quantity {
    HEIGHT(
        "(min|max)?(alt|altitudes?|heights?|elev|elevation)(min|max|mode)?|(lower|upper)\\w*+|ceiling|floor|top|bottom|vertical|agl|amsl|msl|fl|ft|feet",
        "\\w{0,30}(altitud|height|hoehe|hoogte|hauteur|altura|altezza|korkeus|wysokosc|vyska)\\w*+|\\w{0,30}(hohe|hojd)|plafond"),
    UNIT("uom|units?", "einheit|unite|unidad"),
    TIME(
        "(start|end|begin)(s|date|time|datetime)?|times?|timestamps?|datetime|dates?|when|from|until|valid\\w*|effective|expir\\w+|schedule|days?|hours|periods?|duration|applicability|active|departure|arrival",
        "\\w{0,30}(zeit|dauer|tijd)|heure|horaire|duree|hora|horario|duracion|orario|durata"),
    SPEED(
        "speeds?|velocity",
        "\\w{0,30}(speed|geschwindigkeit|vitesse|veloci[dt]a|snelheid|hastighe[dt]|nopeus|predkosc)\\w*+"),
    SIZE(
        "\\w{0,30}(radius|buffer|puffer|diameter|umkreis|durchmesser)\\w*+|width|rayon|raggio|raio|radie|straal|diametr[eo]",
        "\\w*width|largeur|anchura|larghezza"),
    PATH(
        "hover\\w*|hold|loiter|delay|wait|repeat|loop|laps|return|rpt|curvesize|action(type|param)",
        "(hold|loiter|delay|wait)(ing)?(time|sec\\w*)?|dwell\\w*|pause|orbit|wartezeit|wachttijd|attente|espera|attesa"),
    RESTRICTION("restrict\\w*|prohibit\\w*|allowed|permitted", "verbot\\w*|interdi\\w+");

    private final Pattern areaWords;
    private final Pattern routeWords;

    /**
     * An area whose height or time is ignored takes all layers or all time, but such a route takes
     * the wrong ones. So {@code routeOnlyWords} adds compounds and other languages.
     */
    Quantity(String words, String routeOnlyWords) {
      areaWords = Pattern.compile(words);
      routeWords = Pattern.compile(words + "|" + routeOnlyWords);
    }
  }

  /** Beside one of {@code qualifiers}, {@code words} state nothing about the airspace. */
  private record Exemption(Pattern qualifiers, Pattern words) {
    Exemption(String qualifiers, String words) {
      this(Pattern.compile(qualifiers), Pattern.compile(words));
    }
  }

  private static final List<Exemption> EXEMPTIONS =
      List.of(
          new Exemption(
              "stroke|fill|marker|icon|style|colou?r",
              "\\w*width|height|top|bottom|vertical|units?"),
          new Exemption("marker|icon|acceptance", "radius|range"),
          new Exemption("(line|stroke|border)width", "\\w+width"),
          new Exemption(
              "created?|creation|updated?|modified|edit|edited",
              "times?|timestamps?|datetime|dates?|when|from|days?"),
          new Exemption("business|org|organi[sz]ation(al)?|admin(istrative)?|id", "units?"));

  /** Further words for the radius of a circle that is given as a point. */
  private static final Pattern RADIUS_WORDS =
      Pattern.compile("r|rad|radio|buff?|range|dist|distance|extent");

  /** Words for the numbers that describe a label. */
  private static final Pattern LABEL_NUMBER_WORDS =
      Pattern.compile(
          "[gou]?id|fid|objectid|no|nr|number|code|index|x|y|z|ele|lat|latitude|lon|lng|longitude|visibility|scale|opacity|zoom|order|tessellate|extrude");

  /** Any word after the number may be its unit. */
  private static final Pattern POSITIVE_DISTANCE =
      Pattern.compile("(?i)\\s*+[0.,]*+[1-9][\\d.,]*+\\s*+(nautical )?\\p{L}*+\\.?\\s*+");

  private static final Pattern WORD_BOUNDARY = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])");
  private static final Pattern DIACRITICS = Pattern.compile("\\p{M}");

  private static final AllowList DESCRIPTIVE_NAMES =
      AllowList.parseNames("name id fid objectid title description comment");

  private FreeFormAttributes() {}

  /**
   * Refuses or reports each of the {@code unreadNames} of an area.
   *
   * @param determinedQuantities those that a standard attribute or an option already states
   */
  static void checkNames(
      String path,
      List<String> unreadNames,
      Set<Quantity> determinedQuantities,
      ImportContext context) {
    checkNames(
        path,
        unreadNames,
        context.isFootprintOnly() ? listQuantitiesExceptSize() : determinedQuantities,
        false,
        context);
  }

  private static void checkNames(
      String path,
      List<String> unreadNames,
      Set<Quantity> determinedQuantities,
      boolean isRoute,
      ImportContext context) {
    for (String name : unreadNames) {
      if (isIgnored(name, context)) {
        continue;
      }
      List<String> words = listSignificantWords(name);
      for (Quantity quantity : Quantity.values()) {
        if (!determinedQuantities.contains(quantity)
            && containsWord(words, isRoute ? quantity.routeWords : quantity.areaWords)) {
          throw createRefusal(path, name, quantity);
        }
      }
      if (EXEMPTIONS.stream().noneMatch(exemption -> containsWord(words, exemption.qualifiers()))) {
        context.addWarning(
            "the attribute \"%.80s\" is ignored: it has no standard meaning".formatted(name));
      }
    }
  }

  /** Refuses or reports each of the {@code unreadNames} of a route. */
  static void checkRouteNames(
      String path,
      List<String> unreadNames,
      Set<Quantity> determinedQuantities,
      ImportContext context) {
    checkNames(path, unreadNames, determinedQuantities, true, context);
  }

  /** Refuses each of {@code names} that suggests that a point is the centre of a circle. */
  static void checkPointNames(String path, List<String> names, ImportContext context) {
    for (String name : names) {
      List<String> words = listSignificantWords(name);
      if (!isIgnored(name, context)
          && (containsWord(words, Quantity.SIZE.areaWords) || containsWord(words, RADIUS_WORDS))) {
        throw createRefusal(path, name, Quantity.SIZE);
      }
    }
  }

  /**
   * Refuses a point's positive number under any {@code name}, as no list has each word for a
   * radius.
   */
  static void checkPointValue(String path, String name, String value, ImportContext context) {
    List<String> words = listSignificantWords(name);
    if (POSITIVE_DISTANCE.matcher(value).matches()
        && !isIgnored(name, context)
        && !containsWord(words, LABEL_NUMBER_WORDS)
        && EXEMPTIONS.stream().noneMatch(exemption -> containsWord(words, exemption.qualifiers()))
        && Stream.of(Quantity.HEIGHT, Quantity.TIME)
            .noneMatch(quantity -> containsWord(words, quantity.routeWords))) {
      throw createRefusal(path, name, Quantity.SIZE);
    }
  }

  /** Returns the quantities of a route that the options determine. */
  static Set<Quantity> listRouteQuantities(ImportOptions options) {
    Set<Quantity> quantities = EnumSet.of(Quantity.RESTRICTION);
    if (options.start() != null) {
      quantities.add(Quantity.TIME);
    }
    if (options.speedMetersPerSecond() != null || options.end() != null) {
      quantities.add(Quantity.SPEED);
    }
    return quantities;
  }

  /** Returns the quantities that cannot add a cell to an area. */
  static Set<Quantity> listQuantitiesExceptSize() {
    return EnumSet.complementOf(EnumSet.of(Quantity.SIZE));
  }

  private static boolean isIgnored(String name, ImportContext context) {
    return DESCRIPTIVE_NAMES.containsName(name.toLowerCase(Locale.ROOT))
        || context.options().ignoredAttributes().contains(name);
  }

  private static RequestException createRefusal(String path, String name, Quantity quantity) {
    return RequestException.createInvalid(
        "%s has the attribute \"%.80s\", which may state a %s but has no standard meaning; %s%s",
        path.isEmpty() ? "the document" : path,
        name,
        quantity.name().toLowerCase(Locale.ROOT),
        quantity == Quantity.SIZE ? "draw the whole area as a polygon and remove it" : "remove it",
        OPTION_HINT);
  }

  /** Returns the words of {@code name} that have no exemption, in lower-case ASCII. */
  private static List<String> listSignificantWords(String name) {
    List<String> words =
        WORD_BOUNDARY
            .splitAsStream(
                DIACRITICS.matcher(Normalizer.normalize(name, Normalizer.Form.NFD)).replaceAll(""))
            .map(word -> word.toLowerCase(Locale.ROOT))
            .toList();
    List<String> significantWords = new ArrayList<>(words);
    for (Exemption exemption : EXEMPTIONS) {
      if (containsWord(words, exemption.qualifiers())) {
        significantWords.removeIf(exemption.words().asMatchPredicate());
      }
    }
    return significantWords;
  }

  private static boolean containsWord(List<String> words, Pattern pattern) {
    return words.stream().anyMatch(pattern.asMatchPredicate());
  }
}
