/**
 * Offline recovery of a cluster that has lost too many disks. It reads no clock and changes no
 * input.
 */
@NullMarked
package com.nightjar.skyway.server.salvage;

import org.jspecify.annotations.NullMarked;
