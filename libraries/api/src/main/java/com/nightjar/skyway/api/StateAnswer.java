package com.nightjar.skyway.api;

/** The counts and the digest of a regional replica. */
public record StateAnswer(
    long admitted, long excluded, long quarantined, String digest, AppliedSet appliedSet) {}
