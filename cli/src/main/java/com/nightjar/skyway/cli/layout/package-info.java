/** The commands that change the layout of a running cluster. */
@NullMarked
package com.nightjar.skyway.cli.layout;

import org.jspecify.annotations.NullMarked;
