/** Explains verdicts in words and figures. */
@NullMarked
package com.nightjar.skyway.analysis.explanation;

import org.jspecify.annotations.NullMarked;
