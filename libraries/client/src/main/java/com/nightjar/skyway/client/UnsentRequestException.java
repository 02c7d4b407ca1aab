package com.nightjar.skyway.client;

import java.io.IOException;

/** A failure to open a connection, before any byte of the request was sent. */
final class UnsentRequestException extends IOException {
  private static final long serialVersionUID = 1;

  UnsentRequestException(IOException cause) {
    super(cause);
  }
}
