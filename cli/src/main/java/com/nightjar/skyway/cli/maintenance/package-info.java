/** The commands backup, restore, reshard and reconfigure. */
@NullMarked
package com.nightjar.skyway.cli.maintenance;

import org.jspecify.annotations.NullMarked;
