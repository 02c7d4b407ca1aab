package com.nightjar.skyway.importer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shape between two heights during some periods. A null height is unbounded. */
record Volume(Shape shape, @Nullable Height lower, @Nullable Height upper, List<Period> periods) {}
