/**
 * Runs a node's protocol, partitions and event loops on one pool of threads. See
 * journal/run-to-completion.md.
 */
@NullMarked
package com.nightjar.skyway.server.scheduling;

import org.jspecify.annotations.NullMarked;
