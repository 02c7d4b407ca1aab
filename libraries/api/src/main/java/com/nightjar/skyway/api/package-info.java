/** The JSON formats of plans, answers and configuration files. */
@NullMarked
package com.nightjar.skyway.api;

import org.jspecify.annotations.NullMarked;
