/** The bounds on the memory and the requests that clients can make a node hold. */
@NullMarked
package com.nightjar.skyway.server.limits;

import org.jspecify.annotations.NullMarked;
