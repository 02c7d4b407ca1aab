package com.nightjar.skyway.api;

import org.jspecify.annotations.Nullable;

/** A recorded review, and the verdict of its revised plan if it has one. */
public record ReviewAnswer(Review review, @Nullable SubmitAnswer revision, String session) {}
