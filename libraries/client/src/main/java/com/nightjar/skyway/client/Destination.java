package com.nightjar.skyway.client;

import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The addresses that can serve a request, each list in order of preference.
 *
 * @param shard the shard that the request needs, or {@link #NO_SHARD}
 * @param otherShards see {@link WriteRoute#otherShards}
 * @param fallbacks addresses that can only pass the request on to one of {@code endpoints}
 */
record Destination(int shard, Set<Integer> otherShards, List<URI> endpoints, List<URI> fallbacks) {
  static final int NO_SHARD = -1;

  Destination(int shard, List<URI> endpoints, List<URI> fallbacks) {
    this(shard, Set.of(), endpoints, fallbacks);
  }

  /** Creates the destination of a request that any node answers by itself. */
  static Destination of(List<URI> endpoints) {
    return new Destination(NO_SHARD, endpoints, List.of());
  }

  Destination withOtherShards(Set<Integer> newShards) {
    return new Destination(shard, newShards, endpoints, fallbacks);
  }

  List<URI> listAllEndpoints() {
    return Stream.concat(endpoints.stream(), fallbacks.stream()).distinct().toList();
  }
}
