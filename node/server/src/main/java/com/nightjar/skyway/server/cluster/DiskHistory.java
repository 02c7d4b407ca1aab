package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.storage.SmallFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a node's data directory is older than a layout, and has never held a replica of it.
 * The node has then never voted in that layout. See docs/protocol.md, "Unused disks".
 */
public final class DiskHistory {
  /**
   * @param position a bound of all that {@code generation} had decided before the directory existed
   * @param knownLayoutIds the layouts of which the directory may have held a replica
   */
  private record Content(int generation, long position, Set<UUID> knownLayoutIds) {}

  private final NodeDirectory directory;
  private final Path file;
  private @Nullable Content content;

  /** A damaged file counts as a missing one. */
  public DiskHistory(NodeDirectory directory) throws IOException {
    this.directory = directory;
    file = directory.root().resolve("disk-history");
    if (SmallFiles.readChecked(file) instanceof byte[] json) {
      content = ResponseJson.parseResponse(json, Content.class);
    }
  }

  /**
   * Records the position of a log that has finished a recovery, unless an earlier one is recorded.
   */
  public void recordRecovery(int generation, long logPosition) throws IOException {
    if (content == null) {
      writeContent(new Content(generation, logPosition, directory.listLayoutIds()));
    }
  }

  public boolean isUnusedIn(Layout layout) {
    return content != null
        && content.position() < layout.getPreparationPosition(content.generation())
        && !content.knownLayoutIds().contains(layout.id());
  }

  /** Must precede the start of a replica of {@code layout}. */
  public void recordLayout(Layout layout) throws IOException {
    if (content != null && !content.knownLayoutIds().contains(layout.id())) {
      Set<UUID> ids = new TreeSet<>(content.knownLayoutIds());
      ids.add(layout.id());
      writeContent(new Content(content.generation(), content.position(), ids));
    }
  }

  private void writeContent(Content newContent) throws IOException {
    SmallFiles.writeChecked(file, ResponseJson.formatResponse(newContent));
    content = newContent;
  }
}
