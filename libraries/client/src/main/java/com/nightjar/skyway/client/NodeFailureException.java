package com.nightjar.skyway.client;

import java.io.IOException;

/** Ends an attempt before its timeout, because its node has failed and another one answers. */
final class NodeFailureException extends IOException {
  private static final long serialVersionUID = 1;

  NodeFailureException(String message) {
    super(message);
  }
}
