/** The repeatable call that closes an area. */
@NullMarked
package com.nightjar.skyway.server.closure;

import org.jspecify.annotations.NullMarked;
