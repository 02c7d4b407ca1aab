package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.security.Caller;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What every call knows about its request.
 *
 * @param session the session token, or {@link Positions#ORIGIN}
 * @param executor runs the short steps that follow the replica's answer, which must not run on the
 *     replica's thread. It rejects no task
 */
public record RequestContext(Caller caller, long session, Executor executor) {
  /** The header, and the gRPC metadata key, that carries the session token. */
  public static final String SESSION_HEADER = "skyway-session";

  public static long parseSession(@Nullable String token) {
    return token == null || token.isEmpty()
        ? Positions.ORIGIN
        : Positions.parsePosition("Skyway-Session", token);
  }
}
