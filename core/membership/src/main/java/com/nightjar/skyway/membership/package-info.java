/** Decides a node's layouts and cluster version, without threads, clocks or files. */
@NullMarked
package com.nightjar.skyway.membership;

import org.jspecify.annotations.NullMarked;
