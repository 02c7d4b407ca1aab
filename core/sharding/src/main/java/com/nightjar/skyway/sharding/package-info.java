/** Builds shard maps that balance a sample of traffic. */
@NullMarked
package com.nightjar.skyway.sharding;

import org.jspecify.annotations.NullMarked;
