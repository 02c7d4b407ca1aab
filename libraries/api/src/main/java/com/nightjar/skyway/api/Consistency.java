package com.nightjar.skyway.api;

/** How current the answer to a read must be, beyond its session. */
public enum Consistency {
  /** Local state. A node that has long lacked a majority reports no plan as active or absent. */
  DEFAULT,
  /** Local state, however old. */
  LOCAL,
  /** Every plan that was acknowledged to anyone before the request. */
  LATEST
}
