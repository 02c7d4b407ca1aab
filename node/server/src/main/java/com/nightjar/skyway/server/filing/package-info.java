/** The submission of a plan, from its checks to its verdict. */
@NullMarked
package com.nightjar.skyway.server.filing;

import org.jspecify.annotations.NullMarked;
