/** The serial rule and the corridor solver. */
@NullMarked
package com.nightjar.skyway.solver;

import org.jspecify.annotations.NullMarked;
