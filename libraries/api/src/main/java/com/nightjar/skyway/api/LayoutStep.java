package com.nightjar.skyway.api;

import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/cluster/layout}: exactly one step of a layout change. Each step can
 * be repeated.
 *
 * @param prepare stores this successor on the node, and starts its replica
 * @param unused states that the node has never voted in the group of its successor replica
 * @param start states that the group of the node's successor replica has never run
 * @param drain closes the API of a node that this successor lacks
 */
public record LayoutStep(
    @Nullable LayoutChange prepare,
    @Nullable Start unused,
    @Nullable Start start,
    @Nullable UUID drain) {

  public static final String PATH = "/v1/cluster/layout";

  /** {@code incarnation} is that of the replica's {@link RecoveryAnswer}. */
  public record Start(UUID id, String incarnation) {}

  public static LayoutStep readStep(JsonInput input) throws IOException {
    LayoutStep step = JsonRecords.readRecord(input, LayoutStep.class);
    if (Stream.of(step.prepare, step.unused, step.start, step.drain)
            .filter(Objects::nonNull)
            .count()
        != 1) {
      throw RequestException.createInvalid(
          "the request needs exactly one of prepare, unused, start and drain");
    }
    return step;
  }

  public static LayoutStep createPreparation(LayoutChange change) {
    return new LayoutStep(change, null, null, null);
  }

  public static LayoutStep createUnused(UUID id, String incarnation) {
    return new LayoutStep(null, new Start(id, incarnation), null, null);
  }

  public static LayoutStep createStart(UUID id, String incarnation) {
    return new LayoutStep(null, null, new Start(id, incarnation), null);
  }

  public static LayoutStep createDrain(UUID id) {
    return new LayoutStep(null, null, null, id);
  }
}
