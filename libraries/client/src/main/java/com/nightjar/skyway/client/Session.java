package com.nightjar.skyway.client;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The greatest session token that a client has received. It is thread-safe. */
public final class Session {
  private static final System.Logger LOGGER = System.getLogger(Session.class.getName());

  private final @Nullable SessionFile file;
  private boolean hasFileFailed;
  private String token;
  private final AtomicBoolean hasLostToken = new AtomicBoolean();

  Session(@Nullable SessionFile file) {
    this.file = file;
    token = file == null ? "" : file.mergeToken("");
  }

  /** Returns the token, or an empty string before the first acknowledgement. */
  public synchronized String getToken() {
    // A token that another process stored must be sent before a greater one replaces it.
    updateFile(sessionFile -> token = Collections.max(List.of(token, sessionFile.mergeToken(""))));
    return token;
  }

  /**
   * Makes later requests reflect all that {@code otherToken} covers, such as another client's
   * plans.
   */
  public synchronized void advanceToken(String otherToken) {
    if (otherToken.compareTo(token) > 0) {
      token = otherToken;
      updateFile(sessionFile -> token = sessionFile.mergeToken(otherToken));
    }
  }

  /**
   * Covers a plan that was read. One that a salvage has kept is on every node, and its position is
   * no valid token.
   */
  void observePosition(String position, LayoutCache layout) {
    if (hasLostToken.getAndSet(false)) {
      layout.refreshView();
    }
    if (!layout.getView().cluster().hasLostPosition(position)) {
      advanceToken(position);
    }
  }

  /** Forgets a token that a restore has invalidated, so that the loss is reported once. */
  synchronized void discardToken(String lostToken) {
    hasLostToken.set(true);
    if (token.equals(lostToken)) {
      token = "";
    }
    updateFile(sessionFile -> sessionFile.removeToken(lostToken));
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
