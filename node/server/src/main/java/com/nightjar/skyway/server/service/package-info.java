/** The assembly of the services that HTTP and gRPC share. */
@NullMarked
package com.nightjar.skyway.server.service;

import org.jspecify.annotations.NullMarked;
