package com.nightjar.skyway.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Corrects a claim {@code iat} that lies in the future when this node first sees its token, because
 * a later revocation would miss that token. It is thread-safe.
 */
final class IssueTimes {
  /** A claim further ahead says nothing about when the token was issued, so it counts as absent. */
  private static final Duration MAX_LEAD = Duration.ofSeconds(5);

  private static final int MAX_TOKEN_COUNT = 20_000;

  private final Cache<String, Instant> timeBySignedText =
      Caffeine.newBuilder().maximumSize(MAX_TOKEN_COUNT).executor(Runnable::run).build();

  /** {@code now} is null while the node has no confirmed service time. */
  Caller limitIssueTime(String token, Caller caller, @Nullable Instant now) {
    // A token's holder can derive other valid signatures.
    String signedText = token.substring(0, token.lastIndexOf('.'));
    if (now != null && caller.issueTime().isAfter(now)) {
      timeBySignedText
          .asMap()
          .putIfAbsent(
              signedText, caller.issueTime().isAfter(now.plus(MAX_LEAD)) ? Instant.EPOCH : now);
    }
    Instant time = timeBySignedText.getIfPresent(signedText);
    return time == null ? caller : caller.withIssueTime(time);
  }
}
