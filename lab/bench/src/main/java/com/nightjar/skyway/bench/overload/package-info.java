/** Measures the rush through a surge, or the failure of regions. */
@NullMarked
package com.nightjar.skyway.bench.overload;

import org.jspecify.annotations.NullMarked;
