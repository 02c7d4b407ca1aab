/** The calls that file a flight by coordinates, delay it, or change a saved one. */
@NullMarked
package com.nightjar.skyway.server.flight;

import org.jspecify.annotations.NullMarked;
