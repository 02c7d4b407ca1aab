/** A whole cluster on one machine, for development and tests. */
@NullMarked
package com.nightjar.skyway.cli.dev;

import org.jspecify.annotations.NullMarked;
