/**
 * Converts route and zone files to plans. {@link com.nightjar.skyway.importer.Importer} is the
 * entry point.
 */
@NullMarked
package com.nightjar.skyway.importer;

import org.jspecify.annotations.NullMarked;
