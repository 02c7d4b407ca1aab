/** The administrative calls: status, recovery and the review of quarantined plans. */
@NullMarked
package com.nightjar.skyway.server.admin;

import org.jspecify.annotations.NullMarked;
