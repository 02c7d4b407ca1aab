/**
 * The commands of operators and the authority, which reach a cluster through the client library.
 */
@NullMarked
package com.nightjar.skyway.cli.user;

import org.jspecify.annotations.NullMarked;
