/** The calls that change a saved flight. */
@NullMarked
package com.nightjar.skyway.server.flight;

import org.jspecify.annotations.NullMarked;
