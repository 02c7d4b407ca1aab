package com.nightjar.skyway.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a token grants, which may be less than it claims.
 *
 * @param operator null in a cluster without tokens
 */
public record IdentityAnswer(@Nullable String operator, List<String> scopes) {}
