package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The shares of a busy node's requests that other nodes should get. It only affects latency. */
public record Steering(List<Share> shares) {
  public static final Steering NONE = new Steering(List.of());

  /** The response header that holds {@link #formatHeader}. */
  public static final String HEADER_NAME = "skyway-steer";

  /** A client follows a header for this long, unless a later response of the node replaces it. */
  public static final long LIFETIME_MICROS = 5_000_000;

  /** The requests of this period go to the same node, so that they share packets. */
  private static final long PERIOD_MICROS = 4_000;

  /** It is coprime to 100 and near the golden section, so consecutive periods spread evenly. */
  private static final int PERCENT_STRIDE = 61;

  private static final Pattern SHARE_PATTERN = Pattern.compile("\\b(\\d{1,4})=(\\d{1,2})\\b");

  /** {@code node} is an index in {@link Topology#nodes}. */
  public record Share(int node, int percent) {}

  /** Skips the shares that are malformed, or not for one of {@code nodeCount} nodes. */
  public static Steering parseHeader(@Nullable CharSequence header, int nodeCount) {
    if (header == null) {
      return NONE;
    }
    List<Share> shares = new ArrayList<>();
    for (Matcher matcher = SHARE_PATTERN.matcher(header); matcher.find(); ) {
      int node = Integer.parseInt(matcher.group(1));
      if (node < nodeCount) {
        shares.add(new Share(node, Integer.parseInt(matcher.group(2))));
      }
    }
    return new Steering(List.copyOf(shares));
  }

  public String formatHeader() {
    return shares.stream()
        .map(share -> share.node() + "=" + share.percent())
        .collect(Collectors.joining(","));
  }

  /** Returns the node for a request at {@code nowMicros}, which is {@code homeNode} by default. */
  public int selectNode(int homeNode, long nowMicros) {
    int point = Math.floorMod(Math.floorDiv(nowMicros, PERIOD_MICROS) * PERCENT_STRIDE, 100);
    for (Share share : shares) {
      point -= share.percent();
      if (point < 0) {
        return share.node();
      }
    }
    return homeNode;
  }

  public int sumPercent() {
    return shares.stream().mapToInt(Share::percent).sum();
  }
}
