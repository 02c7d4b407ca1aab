package com.nightjar.skyway.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The canonical encoding of a plan, from which its id derives. Ids are permanent, so the encoding
 * of a plan that version 1 can express never changes.
 *
 * <p>Fields: rule version, latest end, replaces, operator, reference, units, noise, flags, the
 * annotations and options that the flags name, cell resolution, first cell, reservations,
 * constraints. Times are relative to the latest end, and cells to the first cell. Each list is
 * sorted and distinct.
 *
 * <p>The id omits what the receiving node adds: the hash reads version 1 and no {@link UtcOffsets}.
 * So a plan has one id under every release and time zone database. It also omits the {@link
 * PlanAnnotations} with their flag, and a stated default noise level; see {@link #findAliasId}.
 */
public final class PlanCodec {
  private static final int HASHED_VERSION = 1;

  /** The fields that precede the reservations. {@code latestEndSeconds} is 0 without a window. */
  public record Header(
      long latestEndSeconds, List<PlanId> replaces, String operator, String reference) {}

  /** The fields that precede the labels. See {@link Header}. */
  public record Preamble(long latestEndSeconds, List<PlanId> replaces) {}

  /** The fields that decide a verdict, apart from the reservations. */
  public record Effects(
      int units,
      int noiseDb,
      boolean isEmergency,
      List<Constraint> constraints,
      List<PlanId> replaces,
      Plan.Options options) {}

  private PlanCodec() {}

  /**
   * Encodes a new plan for the oldest cluster version that has its fields. The id is that of all.
   */
  public static EncodedPlan encodePlan(Plan plan, Airspace airspace) {
    return encodePlan(plan, airspace, ClusterVersion.findOldest(plan));
  }

  /**
   * Encodes a plan that {@link PlanValidator#validatePlan} accepts as a new one: with the rules of
   * {@code version} and this process's time zone database, whatever the plan states. It raises
   * {@link RequestException} for a field of a later version.
   */
  public static EncodedPlan encodePlan(Plan plan, Airspace airspace, ClusterVersion version) {
    version.requireFields(plan);
    Plan.Options options = plan.options();
    if (plan.constraints().isEmpty() && options.ruleVersion() == version.getRuleVersion()) {
      return encodeSavedPlan(plan, airspace);
    }
    List<Constraint> constraints =
        plan.constraints().stream()
            .map(constraint -> resolveConstraint(constraint, airspace))
            .toList();
    return encodeSavedPlan(
        plan.withEffects(plan.reservations(), constraints, plan.replaces())
            .withOptions(options.withRuleVersion(version.getRuleVersion())),
        airspace);
  }

  /** Inverts {@link #decodePlan}. */
  public static EncodedPlan encodeSavedPlan(Plan plan, Airspace airspace) {
    boolean omitsNoise =
        plan.noiseDb() == airspace.getConfig().defaultNoiseDb()
            && plan.options().ruleVersion() != RuleVersion.V1;
    return encodeContent(plan, airspace, omitsNoise);
  }

  /**
   * Returns the other id under which {@code plan} may be saved, or null. Version 1 hashed a stated
   * default noise level, and a level above the default may have been the default before a change.
   * {@link PlanIdentity} tells whether the plan with that id is the same one.
   */
  public static @Nullable PlanId findAliasId(EncodedPlan plan, Airspace airspace) {
    int noiseDb = decodeNoiseDb(plan.content());
    if (noiseDb < airspace.getConfig().defaultNoiseDb()) {
      return null;
    }
    PlanId withNoise = hashContent(plan, noiseDb);
    PlanId withoutNoise = hashContent(plan, Noise.UNSTATED);
    if (!plan.id().equals(withNoise) && !plan.id().equals(withoutNoise)) {
      // The content has UtcOffsets.
      withNoise = encodeContent(plan.decodePlan(), airspace, /* omitsNoiseFromId= */ false).id();
      withoutNoise = encodeContent(plan.decodePlan(), airspace, /* omitsNoiseFromId= */ true).id();
    }
    return plan.id().equals(withNoise) ? withoutNoise : withNoise;
  }

  /**
   * Returns the id that hashes {@code plan}, whose own id omits the level, with {@code noiseDb}.
   */
  static PlanId computeStatedId(EncodedPlan plan, int noiseDb, Airspace airspace) {
    // Under an unchanged default, such an id needs a plan of version 1, which has no UtcOffsets.
    if (airspace.getConfig().earlierNoiseDefaults().isEmpty()
        || hashContent(plan, Noise.UNSTATED).equals(plan.id())) {
      return hashContent(plan, noiseDb);
    }
    Plan unstated = plan.decodePlan();
    Plan stated =
        new Plan(
            unstated.operator(),
            unstated.reference(),
            unstated.units(),
            noiseDb,
            unstated.isEmergency(),
            unstated.reservations(),
            unstated.constraints(),
            unstated.replaces(),
            unstated.options());
    return encodeContent(stated, airspace, /* omitsNoiseFromId= */ false).id();
  }

  /** Returns whether a saved plan with this content can have {@code id}. */
  public static boolean matchesId(Plan plan, PlanId id, Airspace airspace) {
    EncodedPlan encoded = encodePlan(plan, airspace);
    return id.equals(encoded.id()) || id.equals(findAliasId(encoded, airspace));
  }

  /** Decodes only {@link Plan#noiseDb}. */
  public static int decodeNoiseDb(byte[] content) {
    return (int) skipToNoise(content).readSignedVarint();
  }

  /** Hashes the content with another noise level, without decoding it. */
  private static PlanId hashContent(EncodedPlan plan, int noiseDb) {
    byte[] content = plan.content();
    BinaryReader reader = skipToNoise(content);
    int noiseOffset = reader.getOffset();
    reader.readVarint();
    int flags = PlanOptionCodec.readFlags(reader);
    if ((flags & PlanOptionCodec.HAS_ANNOTATIONS) != 0) {
      reader.skipBytes();
    }
    byte[] noiseAndFlags =
        new BinaryWriter(16)
            .writeSignedVarint(noiseDb)
            .writeVarint(flags & ~PlanOptionCodec.HAS_ANNOTATIONS)
            .toByteArray();
    byte[] input = replaceRange(content, noiseOffset, reader.getOffset(), noiseAndFlags);
    input[0] = HASHED_VERSION;
    PlanHasher hasher = PlanHasher.getInstance();
    hasher.hashBytes(input, 0, input.length);
    return new PlanId(plan.id().prefix(), hasher.getHashWord(0), hasher.getHashWord(1));
  }

  private static BinaryReader skipToNoise(byte[] content) {
    BinaryReader reader = skipPreamble(content);
    reader.skipBytes();
    reader.skipBytes();
    reader.readVarint();
    return reader;
  }

  private static EncodedPlan encodeContent(Plan plan, Airspace airspace, boolean omitsNoiseFromId) {
    Window window = plan.findEnclosingWindow();
    List<Reservation> reservations =
        PlanBodyCodec.sortDistinct(plan.reservations(), Comparator.naturalOrder());
    List<PlanId> replaces = PlanBodyCodec.sortDistinct(plan.replaces(), Comparator.naturalOrder());
    int resolution = airspace.getCellResolution();
    long firstCell = reservations.isEmpty() ? 0 : reservations.getFirst().cells().getCell(0);
    PlanBodyCodec codec =
        new PlanBodyCodec(
            window == null ? 0 : window.getEndSeconds(),
            resolution,
            Cells.getPath(firstCell, resolution));
    List<Constraint> constraints = codec.sortConstraints(plan.constraints());

    PlanHasher hasher = PlanHasher.getInstance();
    BinaryWriter writer = hasher.startInput();
    writeLeadingFields(codec, plan, plan.noiseDb(), replaces, reservations, writer);
    codec.writeConstraints(constraints, true, writer);
    byte[] content = writer.toByteArray();
    content[0] = (byte) plan.options().ruleVersion().getNumber();
    if (omitsNoiseFromId || !constraints.isEmpty() || PlanOptionCodec.hasAnnotations(plan)) {
      int hashedNoiseDb = omitsNoiseFromId ? Noise.UNSTATED : plan.noiseDb();
      writeLeadingFields(
          codec,
          plan.withAnnotations(PlanAnnotations.NONE),
          hashedNoiseDb,
          replaces,
          reservations,
          hasher.startInput());
      codec.writeConstraints(constraints, false, writer);
    }
    hasher.hashInput();
    long hashHigh = hasher.getHashWord(0);
    long hashLow = hasher.getHashWord(1);

    int homeZone;
    if (!reservations.isEmpty()) {
      homeZone = Zones.getCellZone(firstCell);
    } else if (!constraints.isEmpty()) {
      homeZone = Zones.getFirstZone(constraints.getFirst(), airspace);
    } else if (plan.options().change() != null) {
      homeZone = Zones.CONFIGURATION;
    } else {
      homeZone = replaces.getFirst().getHomeZone();
    }
    long prefix = hashReference(plan.operator(), plan.reference()) | homeZone;
    return new EncodedPlan(new PlanId(prefix, hashHigh, hashLow), content);
  }

  /** Returns the {@link PlanId#REFERENCE_MASK} bits of every plan with these labels. */
  public static long hashReference(String operator, String reference) {
    PlanHasher hasher = PlanHasher.getInstance();
    hasher.startInput().writeString(operator).writeString(reference);
    hasher.hashInput();
    return hasher.getHashWord(0) & PlanId.REFERENCE_MASK;
  }

  /** Returns 64 bits of the SHA-256 of a plan's operator, without decoding the name. */
  public static long hashOperator(byte[] content) {
    BinaryReader reader = skipPreamble(content);
    int byteCount = reader.readCount();
    PlanHasher hasher = PlanHasher.getInstance();
    hasher.hashBytes(content, reader.getOffset(), byteCount);
    return hasher.getHashWord(0);
  }

  /** Returns the offset of the operator, which is its length and its UTF-8 bytes. */
  public static int findOperatorOffset(byte[] content) {
    BinaryReader reader = new BinaryReader(content);
    long _ = readLatestEndSeconds(reader);
    int targetCount = reader.readCount();
    reader.setOffset(reader.getOffset() + targetCount * 3 * Long.BYTES);
    return reader.getOffset();
  }

  /** Decodes only {@link Header#replaces}, and creates no object for a plan without targets. */
  public static List<PlanId> decodeTargets(byte[] content) {
    BinaryReader reader = new BinaryReader(content);
    long _ = readLatestEndSeconds(reader);
    return reader.readCount() == 0 ? List.of() : decodePreamble(content).replaces();
  }

  /** Decodes only {@link Header#operator}. */
  public static String decodeOperator(byte[] content) {
    return skipPreamble(content).readString();
  }

  /** Decodes only the leading fields. */
  public static Header decodeHeader(byte[] content) {
    return readHeader(new BinaryReader(content));
  }

  /** Decodes only {@link Header#latestEndSeconds}. */
  public static long decodeLatestEndSeconds(byte[] content) {
    return readLatestEndSeconds(new BinaryReader(content));
  }

  public static Preamble decodePreamble(byte[] content) {
    return readPreamble(new BinaryReader(content));
  }

  static boolean hasRuleVersion(byte[] content, RuleVersion version) {
    return content.length > 0 && content[0] == version.getNumber();
  }

  /** Decodes only {@link Plan#options}. */
  public static Plan.Options decodeOptions(byte[] content) {
    BinaryReader reader = skipToFlags(content);
    return PlanOptionCodec.readOptions(content, PlanOptionCodec.readFlags(reader), reader);
  }

  /** Decodes only {@link Plan.Options#annotations}. */
  public static PlanAnnotations decodeAnnotations(byte[] content) {
    BinaryReader reader = skipToFlags(content);
    return PlanOptionCodec.readAnnotations(PlanOptionCodec.readFlags(reader), reader);
  }

  /** Returns {@code plan} with {@code annotations}, which are not empty, without decoding it. */
  static EncodedPlan replaceAnnotations(EncodedPlan plan, PlanAnnotations annotations) {
    byte[] content = plan.content();
    BinaryReader reader = skipToFlags(content);
    int flagsOffset = reader.getOffset();
    int flags = PlanOptionCodec.readFlags(reader);
    PlanAnnotations _ = PlanOptionCodec.readAnnotations(flags, reader);
    byte[] replacement =
        new BinaryWriter(64)
            .writeVarint(flags | PlanOptionCodec.HAS_ANNOTATIONS)
            .writeBytes(annotations.encodeAnnotations())
            .toByteArray();
    return new EncodedPlan(
        plan.id(),
        replaceRange(content, flagsOffset, reader.getOffset(), replacement),
        plan.clockOffsetMicros());
  }

  private static byte[] replaceRange(
      byte[] content, int startOffset, int endOffset, byte[] replacement) {
    int suffixLength = content.length - endOffset;
    byte[] result = Arrays.copyOf(content, startOffset + replacement.length + suffixLength);
    ByteBuffer.wrap(result)
        .position(startOffset)
        .put(replacement)
        .put(content, endOffset, suffixLength);
    return result;
  }

  /** Returns whether the plan has a reservation, without decoding any. */
  public static boolean hasReservations(byte[] content) {
    BinaryReader reader = skipToFlags(content);
    Plan.Options _ =
        PlanOptionCodec.readOptions(content, PlanOptionCodec.readFlags(reader), reader);
    reader.readVarint();
    reader.readVarint();
    return reader.readCount() > 0;
  }

  private static BinaryReader skipToFlags(byte[] content) {
    BinaryReader reader = skipToNoise(content);
    reader.readVarint();
    return reader;
  }

  /** Decodes only {@link Plan#isEmergency}. */
  public static boolean isEmergency(byte[] content) {
    return (PlanOptionCodec.readFlags(skipToFlags(content)) & PlanOptionCodec.IS_EMERGENCY) != 0;
  }

  public static Plan decodePlan(byte[] content) {
    BinaryReader reader = new BinaryReader(content);
    Header header = readHeader(reader);
    int units = reader.readInt();
    int noiseDb = (int) reader.readSignedVarint();
    int flags = PlanOptionCodec.readFlags(reader);
    Plan.Options options = PlanOptionCodec.readOptions(content, flags, reader);
    PlanBodyCodec codec = PlanBodyCodec.readFrom(reader, header.latestEndSeconds());
    return new Plan(
        header.operator(),
        header.reference(),
        units,
        noiseDb,
        (flags & PlanOptionCodec.IS_EMERGENCY) != 0,
        reader.readList(codec::readReservation),
        reader.readList(codec::readConstraint),
        header.replaces(),
        options);
  }

  /** Decodes a plan without its labels. Its reservations replace those in {@code output}. */
  public static Effects decodeEffects(byte[] content, CellGroups output) {
    BinaryReader reader = new BinaryReader(content);
    Preamble preamble = readPreamble(reader);
    reader.skipBytes();
    reader.skipBytes();
    int units = reader.readInt();
    int noiseDb = (int) reader.readSignedVarint();
    int flags = PlanOptionCodec.readFlags(reader);
    Plan.Options options = PlanOptionCodec.readOptions(content, flags, reader);
    PlanBodyCodec codec = PlanBodyCodec.readFrom(reader, preamble.latestEndSeconds());
    reader.setOffset(codec.readCellGroups(content, reader.getOffset(), output));
    int constraintCount = reader.readCount();
    List<Constraint> constraints =
        constraintCount == 0 ? List.of() : new ArrayList<>(constraintCount);
    while (constraints.size() < constraintCount) {
      constraints.add(codec.readConstraint(reader));
    }
    return new Effects(
        units,
        noiseDb,
        (flags & PlanOptionCodec.IS_EMERGENCY) != 0,
        constraints,
        preamble.replaces(),
        options);
  }

  private static Constraint resolveConstraint(Constraint constraint, Airspace airspace) {
    Constraint.Terms terms = constraint.terms();
    WeeklySchedule schedule = terms.schedule();
    if (schedule != null) {
      terms =
          new Constraint.Terms(
              terms.window(),
              WeeklySchedule.of(schedule.timeZone(), schedule.periods()),
              terms.reason());
    }
    return constraint instanceof Constraint.Freeze freeze
            && freeze.layerMask() == airspace.getAllLayersMask()
        ? new Constraint.Freeze(
            terms, freeze.cells(), Constraint.Freeze.ALL_LAYERS, freeze.permits())
        : constraint.withTerms(terms);
  }

  /** Writes the fields that precede the constraints. */
  private static void writeLeadingFields(
      PlanBodyCodec codec,
      Plan plan,
      int noiseDb,
      List<PlanId> replaces,
      List<Reservation> reservations,
      BinaryWriter writer) {
    writer
        .writeVarint(HASHED_VERSION)
        .writeVarint(codec.getBaseSeconds())
        .writeList(replaces, PlanId::writeTo);
    writer.writeString(plan.operator()).writeString(plan.reference());
    writer.writeVarint(plan.units()).writeSignedVarint(noiseDb);
    PlanOptionCodec.writeOptions(plan, writer);
    codec.writeReservations(reservations, writer);
  }

  private static long readLatestEndSeconds(BinaryReader reader) {
    RuleVersion _ = RuleVersion.ofNumber(reader.readVarint());
    return reader.readVarint();
  }

  private static Preamble readPreamble(BinaryReader reader) {
    return new Preamble(readLatestEndSeconds(reader), reader.readList(PlanId::readFrom));
  }

  private static BinaryReader skipPreamble(byte[] content) {
    return new BinaryReader(content, findOperatorOffset(content), content.length);
  }

  private static Header readHeader(BinaryReader reader) {
    Preamble preamble = readPreamble(reader);
    return new Header(
        preamble.latestEndSeconds(), preamble.replaces(), reader.readString(), reader.readString());
  }
}
