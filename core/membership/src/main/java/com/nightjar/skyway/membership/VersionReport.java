package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node states before a finalization, and in its status.
 *
 * @param active see {@link VersionState}
 * @param pinned see {@link VersionState}
 * @param latest the highest cluster version of the node's release
 * @param differingNodes the nodes whose last comparable digest differed from this node's
 */
public record VersionReport(
    int active,
    int pinned,
    int latest,
    boolean serving,
    boolean changesLayout,
    List<String> differingNodes) {
  /** Returns why the node prevents the finalization of {@code version}, or null. */
  public @Nullable RequestException findObjection(String nodeName, int version) {
    if (latest < version) {
      return RequestException.createInvalid(
          "node %s supports cluster versions up to %d, expected %d; upgrade it first",
          nodeName, latest, version);
    }
    if (!differingNodes.isEmpty()) {
      return RequestException.createInvalid(
          "the digest of node %s differs from that of %s; roll the upgrade back",
          nodeName, String.join(", ", differingNodes));
    }
    if (changesLayout) {
      return RequestException.createInvalid(
          "node %s has a layout change in progress; finish or abort it first", nodeName);
    }
    // A node that does not serve has compared no recent digest.
    return serving
        ? null
        : new RequestException(
            ErrorCode.UNAVAILABLE,
            "node %s does not serve, and a finalization needs every node".formatted(nodeName));
  }
}
