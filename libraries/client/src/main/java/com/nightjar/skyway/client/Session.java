package com.nightjar.skyway.client;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The greatest session token that a client has received. It is thread-safe.
 *
 * <p>A token that a restore has lost must reach the cluster before a greater one replaces it, or
 * the loss is never reported. So only the answer to a request with the session advances the token
 * that requests carry. A token from any other source waits for {@link #promoteAdoptedToken}.
 */
public final class Session {
  private static final System.Logger LOGGER = System.getLogger(Session.class.getName());

  private final @Nullable SessionFile file;
  private boolean hasFileFailed;
  private volatile String requestToken = "";
  private String greatestToken;
  private final AtomicBoolean hasLostToken = new AtomicBoolean();

  Session(@Nullable SessionFile file) {
    this.file = file;
    greatestToken = file == null ? "" : file.mergeToken("");
  }

  /** Returns the token, or an empty string before the first acknowledgement. */
  public synchronized String getToken() {
    updateFile(sessionFile ->
        greatestToken = Collections.max(List.of(greatestToken, sessionFile.mergeToken(""))));
    return greatestToken;
  }

  /**
   * Makes later requests reflect all that {@code otherToken} covers, such as another client's
   * plans.
   */
  public synchronized void advanceToken(String otherToken) {
    if (otherToken.compareTo(greatestToken) > 0) {
      greatestToken = otherToken;
      updateFile(sessionFile -> greatestToken = sessionFile.mergeToken(otherToken));
    }
  }

  String getRequestToken() {
    return requestToken;
  }

  /** Advances the session by the answer to a request that carried {@link #getRequestToken}. */
  synchronized void acceptToken(String answerToken) {
    if (answerToken.compareTo(requestToken) > 0) {
      requestToken = answerToken;
    }
    advanceToken(answerToken);
  }

  /**
   * Makes requests carry {@link #getToken}. If that replaces a token, it first runs {@code
   * checkRequestToken}, which fails if the present {@link #getRequestToken} is lost.
   */
  void promoteAdoptedToken(Runnable checkRequestToken) {
    String adoptedToken = getToken();
    String replacedToken = requestToken;
    if (adoptedToken.compareTo(replacedToken) > 0) {
      if (!replacedToken.isEmpty()) {
        checkRequestToken.run();
      }
      acceptToken(adoptedToken);
    }
  }

  /** Covers a plan that a request with the session has read. */
  void observePosition(String position, LayoutCache layout) {
    if (isValidToken(position, layout)) {
      acceptToken(position);
    }
  }

  /** Covers a plan that a request without the session has read. */
  void adoptPosition(String position, LayoutCache layout) {
    if (isValidToken(position, layout)) {
      advanceToken(position);
    }
  }

  /** Forgets a token that a restore has invalidated, so that the loss is reported once. */
  synchronized void discardToken(String lostToken) {
    hasLostToken.set(true);
    if (requestToken.equals(lostToken)) {
      requestToken = "";
    }
    if (greatestToken.equals(lostToken)) {
      greatestToken = requestToken;
    }
    updateFile(sessionFile -> sessionFile.removeToken(lostToken));
  }

  /** A plan that a salvage has kept is on every node, and its position is no valid token. */
  private boolean isValidToken(String position, LayoutCache layout) {
    if (hasLostToken.getAndSet(false)) {
      layout.refreshView();
    }
    return !layout.getView().cluster().hasLostPosition(position);
  }

  /**
   * The request that changed the token has succeeded, so a failure of the file does not fail it.
   */
  private void updateFile(Consumer<SessionFile> update) {
    try {
      if (file != null) {
        update.accept(file);
        hasFileFailed = false;
      }
    } catch (UncheckedIOException | IllegalArgumentException error) {
      if (!hasFileFailed) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "the session is kept in memory only: {0}",
            error.getMessage());
      }
      hasFileFailed = true;
    }
  }
}
