/** The node's settings, the replicated configuration, and the checks that follow from them. */
@NullMarked
package com.nightjar.skyway.server.configuration;

import org.jspecify.annotations.NullMarked;
