/** Carries ordered messages in datagrams, and repairs most losses without a round trip. */
@NullMarked
package com.nightjar.skyway.link;

import org.jspecify.annotations.NullMarked;
