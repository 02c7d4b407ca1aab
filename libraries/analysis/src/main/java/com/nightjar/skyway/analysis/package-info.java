/** Checks of decided plans that use no engine code. */
@NullMarked
package com.nightjar.skyway.analysis;

import org.jspecify.annotations.NullMarked;
