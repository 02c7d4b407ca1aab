package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands the positions from one second after its own over to a successor generation, or abandons
 * that successor. It has no effect if an earlier edit names the same successor, or has handed the
 * same predecessor over.
 */
public record LayoutEdit(String predecessorId, String successorId, boolean isAbandonment)
    implements ConfigurationEdit {
  /** The distance from a handover's position to the predecessor's last. Stored histories fix it. */
  public static final long HANDOVER_DELAY = Positions.createPosition(1_000_000, 0);

  private static final int MAX_ID_LENGTH = 128;

  /** The generation {@code successorId} decides the plans above {@code position}. */
  public record Handover(String successorId, long position) {}

  /** Returns the handover that ends the generation {@code predecessorId}. */
  public static @Nullable Handover findHandover(Configuration configuration, String predecessorId) {
    Set<String> abandonedIds = new HashSet<>();
    for (Configuration.Version version : configuration.listVersions()) {
      if (version.edit() instanceof LayoutEdit edit && edit.predecessorId.equals(predecessorId)) {
        if (edit.isAbandonment) {
          abandonedIds.add(edit.successorId);
        } else if (!abandonedIds.contains(edit.successorId)) {
          return new Handover(edit.successorId, version.position() + HANDOVER_DELAY);
        }
      }
    }
    return null;
  }

  /** Returns whether {@code successorId} can never take over from {@code predecessorId}. */
  public static boolean isAbandoned(
      Configuration configuration, String predecessorId, String successorId) {
    Handover handover = findHandover(configuration, predecessorId);
    LayoutEdit abandonment = new LayoutEdit(predecessorId, successorId, true);
    return handover == null
        ? configuration.listVersions().stream()
            .anyMatch(version -> version.edit().equals(abandonment))
        : !handover.successorId.equals(successorId);
  }

  /** Returns the successors that an edit has abandoned before they could take over. */
  public static List<String> listAbandonedIds(Configuration configuration, String predecessorId) {
    List<String> ids = new ArrayList<>();
    for (Configuration.Version version : configuration.listVersions()) {
      if (version.edit() instanceof LayoutEdit edit
          && edit.predecessorId.equals(predecessorId)
          && isAbandoned(configuration, predecessorId, edit.successorId)) {
        ids.add(edit.successorId);
      }
    }
    return ids;
  }

  /**
   * Returns whether the archive has grown beyond {@code archivedThrough} before any handover of
   * {@code predecessorId}. A successor whose copies start there must then never take over.
   */
  public static boolean isArchiveOutdated(
      Configuration configuration, String predecessorId, long archivedThrough) {
    return configuration.getArchive().range().through() > archivedThrough
        && findHandover(configuration, predecessorId) == null;
  }

  /** Returns whether {@code plan} is a handover of the generation {@code predecessorId}. */
  public static boolean mayEndGeneration(EncodedPlan plan, String predecessorId) {
    return plan.id().isChange()
        && PlanCodec.decodeOptions(plan.content()).change()
            instanceof ConfigurationChange(long _, LayoutEdit edit)
        && !edit.isAbandonment
        && edit.predecessorId.equals(predecessorId);
  }

  static LayoutEdit readFrom(BinaryReader reader) {
    return new LayoutEdit(reader.readString(), reader.readString(), reader.readBoolean());
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeString(predecessorId).writeString(successorId).writeBoolean(isAbandonment);
  }

  @Override
  public void validateEdit(Airspace airspace) {
    PlanValidator.requireRange(
        "the length of predecessor_id", predecessorId.length(), 1, MAX_ID_LENGTH);
    PlanValidator.requireRange(
        "the length of successor_id", successorId.length(), 1, MAX_ID_LENGTH);
    if (predecessorId.equals(successorId)) {
      throw RequestException.createInvalid(
          "successor_id is \"%s\", expected another id than predecessor_id", successorId);
    }
  }
}
