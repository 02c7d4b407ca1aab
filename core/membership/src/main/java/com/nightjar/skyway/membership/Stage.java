package com.nightjar.skyway.membership;

/** The stages of a successor's replica, in order. */
public enum Stage {
  COPYING,
  /** It votes and has caught up, so it is ready for the handover. */
  FOLLOWING,
  /** It knows the switch position. */
  STARTING,
  /** Its stores are synced through the switch position. */
  ACTIVE
}
