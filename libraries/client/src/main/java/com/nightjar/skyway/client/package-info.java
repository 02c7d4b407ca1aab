/** The Java client library. {@link com.nightjar.skyway.client.SkywayClient} is the entry point. */
@NullMarked
package com.nightjar.skyway.client;

import org.jspecify.annotations.NullMarked;
