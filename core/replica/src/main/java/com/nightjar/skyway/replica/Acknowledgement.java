package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer for a plan that is durable in a majority of regions.
 *
 * @param position the plan's position if {@code verdict} is present
 * @param verdict null while the plan is pending
 * @param originalId that of the saved copy, or null while the plan is pending
 * @param otherOperatorFlights the members of the core that are other operators' flights, unless the
 *     submission may replace any plan
 */
public record Acknowledgement(
    PlanId id,
    long session,
    long position,
    @Nullable Verdict verdict,
    @Nullable PlanId originalId,
    @Nullable PlanId replacedBy,
    List<PlanId> otherOperatorFlights) {
  public Acknowledgement(PlanId id, long session, long position, @Nullable Verdict verdict) {
    this(id, session, position, verdict, verdict == null ? null : id, null, List.of());
  }

  public static Acknowledgement of(DecidedPlan plan, @Nullable PlanId replacedBy) {
    return new Acknowledgement(
        plan.getId(),
        plan.position(),
        plan.position(),
        plan.verdict(),
        OriginalIds.getOriginalId(plan.plan()),
        replacedBy,
        List.of());
  }

  public Acknowledgement withReplacement(@Nullable PlanId replacementId) {
    return new Acknowledgement(
        id, session, position, verdict, originalId, replacementId, otherOperatorFlights);
  }

  public Acknowledgement withOtherOperatorFlights(List<PlanId> flightIds) {
    return new Acknowledgement(id, session, position, verdict, originalId, replacedBy, flightIds);
  }

  public static Acknowledgement readFrom(BinaryReader reader) {
    return new Acknowledgement(
        PlanId.readFrom(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readOptional(Verdict::readFrom),
        reader.readOptional(PlanId::readFrom),
        reader.readOptional(PlanId::readFrom),
        reader.readList(PlanId::readFrom));
  }

  public void writeTo(BinaryWriter writer) {
    id.writeTo(writer);
    writer.writeLong(session).writeLong(position).writeOptional(verdict, Verdict::writeTo);
    writer
        .writeOptional(originalId, PlanId::writeTo)
        .writeOptional(replacedBy, PlanId::writeTo)
        .writeList(otherOperatorFlights, PlanId::writeTo);
  }
}
