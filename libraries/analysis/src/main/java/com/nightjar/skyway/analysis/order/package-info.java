/** Derives the partial-order plan from decided plans, and exports it. */
@NullMarked
package com.nightjar.skyway.analysis.order;

import org.jspecify.annotations.NullMarked;
