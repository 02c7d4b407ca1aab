/** The commands with which an operator resumes a waiting cluster. */
@NullMarked
package com.nightjar.skyway.cli.recovery;

import org.jspecify.annotations.NullMarked;
