package com.nightjar.skyway.server.grpc;

import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.server.closure.ZoneSyncRequest;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** Converts the messages of {@code SyncZones}. */
final class ZoneSyncCodec {
  private ZoneSyncCodec() {}

  static ZoneSyncRequest decodeRequest(SkywayProto.ZoneSyncRequest request) {
    PlanValidator.requireRange(
        "max_cancellations", request.getMaxCancellations(), 0, Integer.MAX_VALUE);
    return new ZoneSyncRequest(
        request.getOperator(),
        request.getSource(),
        request.getZones().toByteArray(),
        request.getDryRun(),
        request.hasMaxCancellations() ? request.getMaxCancellations() : null,
        request.hasGroundElevationM() ? request.getGroundElevationM() : null,
        request.hasGroundVariationM() ? request.getGroundVariationM() : null,
        Set.copyOf(request.getIgnoreAttributesList()),
        request.hasAsOf() ? RequestDecoder.decodeTime(request.getAsOf()) : null);
  }

  static SkywayProto.ZoneSyncResponse encodeResponse(ZoneSyncAnswer answer) {
    SkywayProto.ZoneSyncResponse.Builder builder =
        SkywayProto.ZoneSyncResponse.newBuilder()
            .setZoneCount(answer.zoneCount())
            .addAllWarnings(answer.warnings())
            .setDefect(Objects.toString(answer.defect(), ""))
            .setSession(Objects.toString(answer.session(), ""));
    for (ZoneSyncAnswer.Entry entry : answer.changes()) {
      builder
          .addChangesBuilder()
          .setAction(entry.action().name().toLowerCase(Locale.ROOT))
          .setReference(entry.reference())
          .setId(Objects.toString(entry.id(), ""));
    }
    return builder.build();
  }
}
