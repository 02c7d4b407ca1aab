package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.server.configuration.GridAnswer;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.RequestContext;

/**
 * Bounds the heap that large answers hold while their clients read them. The sizes are estimates.
 */
public final class ResponseBudget {

  private static final long BUFFER_BYTES = 32 << 10;
  private static final long OCCUPANCY_ENTRY_BYTES = 56;
  private static final long GRID_CELL_BYTES = 256;
  private static final long LISTED_PLAN_BYTES = 1024;

  private final BufferBudget buffers;

  public ResponseBudget(BufferBudget buffers) {
    this.buffers = buffers;
  }

  /** Returns the action that releases the reservation, to be run once. */
  public Runnable reserveResponse(RequestContext context, OccupancyAnswer answer) {
    return reserveRemainder(
        context, BUFFER_BYTES + answer.entries().size() * OCCUPANCY_ENTRY_BYTES);
  }

  /** Returns the action that releases the reservation, to be run once. */
  public Runnable reserveResponse(RequestContext context, ListingAnswer answer) {
    return reserveRemainder(context, BUFFER_BYTES + answer.plans().size() * LISTED_PLAN_BYTES);
  }

  /** Returns the action that releases the reservation, to be run once. */
  public Runnable reserveResponse(RequestContext context, GridAnswer answer) {
    return buffers.reserveLargeResponse(
        context.account(), BUFFER_BYTES + answer.cells().size() * GRID_CELL_BYTES);
  }

  private Runnable reserveRemainder(RequestContext context, long byteCount) {
    return buffers.reserveResponseRemainder(context.account(), byteCount, context.responseLease());
  }
}
