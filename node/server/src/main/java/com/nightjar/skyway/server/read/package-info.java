/** Reads of plans, occupancy, clearances, certificates and listings. */
@NullMarked
package com.nightjar.skyway.server.read;

import org.jspecify.annotations.NullMarked;
