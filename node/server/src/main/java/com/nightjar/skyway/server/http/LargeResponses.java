package com.nightjar.skyway.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ResponseWriter;
import com.nightjar.skyway.server.configuration.GridAnswer;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.service.ApiServices;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Creates the responses that can be large, and streams those that are. It is thread-safe. */
final class LargeResponses {

  /** An occupancy answer with more entries is serialized on the workers. */
  private static final int MAX_INLINE_ENTRY_COUNT = 512;

  private final ApiServices services;

  LargeResponses(ApiServices services) {
    this.services = services;
  }

  Response createGridResponse(RequestContext context, GridAnswer grid) {
    return streamArray(
        context,
        "cells",
        grid.cells(),
        services.responseBudget().reserveResponse(context, grid),
        Map.of("center", grid.center()));
  }

  Response createClearanceResponse(RequestContext context, ClearanceAnswer answer) {
    if (countCells(answer.closed()) <= MAX_INLINE_ENTRY_COUNT) {
      return Response.createJson(200, answer);
    }
    ObjectNode fields = ResponseJson.MAPPER.valueToTree(answer.withoutClosures());
    fields.remove("closed");
    return streamArray(
        context,
        "closed",
        answer.closed(),
        () -> {},
        fields.propertyStream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  Response createOccupancyResponse(RequestContext context, OccupancyAnswer answer) {
    return countCells(answer.closed()) + answer.entries().size() <= MAX_INLINE_ENTRY_COUNT
        ? Response.createFormattedJson(200, ResponseWriter.formatOccupancyAnswer(answer))
        : streamArray(
            context,
            "entries",
            answer.entries(),
            services.responseBudget().reserveResponse(context, answer),
            Map.of("closed", answer.closed(), "applied_set", answer.appliedSet()));
  }

  Response createListingResponse(RequestContext context, ListingAnswer answer) {
    if (answer.plans().size() <= 1) {
      return Response.createJson(200, answer);
    }
    Map<String, Object> trailingFields = new LinkedHashMap<>();
    if (answer.nextAfter() != null) {
      trailingFields.put("next_after", answer.nextAfter());
    }
    if (answer.archivedThrough() != null) {
      trailingFields.put("archived_through", answer.archivedThrough());
    }
    trailingFields.put("applied_set", answer.appliedSet());
    return streamArray(
        context,
        "plans",
        answer.plans(),
        services.responseBudget().reserveResponse(context, answer),
        trailingFields);
  }

  private Response streamArray(
      RequestContext context,
      String name,
      List<?> elements,
      Runnable release,
      Map<String, ?> trailingFields) {
    return Response.createStreamed(
        HttpHeaderValues.APPLICATION_JSON,
        new JsonArrayStream(
            name, elements, trailingFields, services.scheduler(), context, release));
  }

  private static int countCells(List<ClosedArea> closed) {
    return closed.isEmpty() ? 0 : closed.stream().mapToInt(area -> area.cells().size()).sum();
  }
}
