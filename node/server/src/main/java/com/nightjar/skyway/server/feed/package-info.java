/** The resumable feed of verdicts and their effects. */
@NullMarked
package com.nightjar.skyway.server.feed;

import org.jspecify.annotations.NullMarked;
