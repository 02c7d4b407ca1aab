package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Steering;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A client's copy of each node's latest {@code Skyway-Steer} header. It is thread-safe. */
public final class SteeringTable {
  private record Entry(String header, Steering steering, long atMicros) {}

  private final AtomicReferenceArray<@Nullable Entry> entriesByNode;

  /** Clients with equal clocks must not all choose the same node at once. */
  private final long phaseMicros = ThreadLocalRandom.current().nextInt();

  public SteeringTable(int nodeCount) {
    entriesByNode = new AtomicReferenceArray<>(nodeCount);
  }

  /** Records a response of {@code node}. {@code header} is null if the response has none. */
  public void recordHeader(int node, @Nullable CharSequence header, long nowMicros) {
    Entry entry = entriesByNode.get(node);
    if (header != null) {
      entriesByNode.set(
          node,
          entry != null && entry.header().contentEquals(header)
              ? new Entry(entry.header(), entry.steering(), nowMicros)
              : new Entry(
                  header.toString(),
                  Steering.parseHeader(header, entriesByNode.length()),
                  nowMicros));
    } else if (entry != null) {
      entriesByNode.set(node, null);
    }
  }

  /** Returns the node for a request of the shard and region of {@code homeNode}. */
  public int selectNode(int homeNode, long nowMicros) {
    return entriesByNode.get(homeNode) instanceof Entry entry
            && nowMicros - entry.atMicros() < Steering.LIFETIME_MICROS
        ? entry.steering().selectNode(homeNode, nowMicros + phaseMicros)
        : homeNode;
  }
}
