/** The {@code skyway} command, with one class per subcommand. */
@NullMarked
package com.nightjar.skyway.cli;

import org.jspecify.annotations.NullMarked;
