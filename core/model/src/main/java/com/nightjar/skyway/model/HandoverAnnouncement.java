package com.nightjar.skyway.model;

import java.util.HashMap;
import java.util.Map;

/**
 * Precedes a handover by more than {@link #LEAD}. A node that has seen none therefore knows that
 * its generation does not end soon, and acknowledges a commit although a watermark lags.
 */
public record HandoverAnnouncement(String predecessorId, String successorId)
    implements ConfigurationEdit {
  /**
   * With {@link LayoutEdit#HANDOVER_DELAY}, it exceeds the distance from a serving node's lowest
   * watermark to a new position: a lag of 1.5 s, and a stamp 4.7 s ahead after a takeover.
   */
  public static final long LEAD = Positions.createPosition(5_500_000, 0);

  /**
   * Returns the positions of the announcements that a handover may still follow, by successor id.
   * An abandonment closes one, and so does an archive, which outdates the successor's copy.
   */
  public static Map<String, Long> findOpenPositions(
      Configuration configuration, String predecessorId) {
    Map<String, Long> positions = new HashMap<>();
    for (Configuration.Version version : configuration.listVersions()) {
      if (version.edit() instanceof RetentionEdit) {
        positions.clear();
      } else if (version.edit() instanceof HandoverAnnouncement announcement
          && announcement.predecessorId.equals(predecessorId)) {
        positions.putIfAbsent(announcement.successorId, version.position());
      }
    }
    positions.keySet().removeIf(id -> LayoutEdit.isAbandoned(configuration, predecessorId, id));
    return positions;
  }

  /** Returns whether {@code plan} announces a handover of the generation {@code predecessorId}. */
  public static boolean isAnnouncement(EncodedPlan plan, String predecessorId) {
    return plan.id().isChange()
        && PlanCodec.decodeOptions(plan.content()).change()
            instanceof ConfigurationChange(long _, HandoverAnnouncement announcement)
        && announcement.predecessorId.equals(predecessorId);
  }

  /**
   * Returns whether {@code plan} is a handover that could take effect without a timely announcement
   * if it were stamped just above {@code closedPosition}.
   */
  public static boolean isPrematureHandover(
      EncodedPlan plan, Configuration configuration, long closedPosition) {
    if (!plan.id().isChange()
        || !(PlanCodec.decodeOptions(plan.content()).change()
            instanceof ConfigurationChange(long baseVersion, LayoutEdit edit))
        || edit.isAbandonment()
        || baseVersion < configuration.getVersion()
        || LayoutEdit.isAbandoned(configuration, edit.predecessorId(), edit.successorId())) {
      return false;
    }
    return baseVersion > configuration.getVersion()
        || !new HandoverAnnouncement(edit.predecessorId(), edit.successorId())
            .allowsHandover(configuration, closedPosition);
  }

  public boolean isOpen(Configuration configuration) {
    return findOpenPositions(configuration, predecessorId).containsKey(successorId);
  }

  /** Returns whether the handover may have any position above {@code closedPosition}. */
  public boolean allowsHandover(Configuration configuration, long closedPosition) {
    Long position = findOpenPositions(configuration, predecessorId).get(successorId);
    return position != null && closedPosition >= position + LEAD;
  }

  /** Returns the handover that this edit announces. */
  public LayoutEdit createHandover() {
    return new LayoutEdit(predecessorId, successorId, /* isAbandonment= */ false);
  }

  static HandoverAnnouncement readFrom(BinaryReader reader) {
    return new HandoverAnnouncement(reader.readString(), reader.readString());
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeString(predecessorId).writeString(successorId);
  }

  @Override
  public void validateEdit(Airspace airspace) {
    createHandover().validateEdit(airspace);
  }
}
