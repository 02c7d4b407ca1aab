package com.nightjar.skyway.api;

import java.util.List;

/** The shard of each cell of a routing request, in the request's order. */
public record RoutingAnswer(List<Integer> shards) {}
