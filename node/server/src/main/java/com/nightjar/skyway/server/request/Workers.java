package com.nightjar.skyway.server.request;

import java.util.concurrent.Executor;

/** Threads that charge each task to an account. */
public interface Workers {
  Executor getExecutor(String account);

  default Executor getExecutor(RequestContext context) {
    return getExecutor(context.account());
  }
}
