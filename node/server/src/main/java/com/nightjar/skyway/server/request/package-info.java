/** What every call needs: its context, calls to the replica, and the redaction of results. */
@NullMarked
package com.nightjar.skyway.server.request;

import org.jspecify.annotations.NullMarked;
