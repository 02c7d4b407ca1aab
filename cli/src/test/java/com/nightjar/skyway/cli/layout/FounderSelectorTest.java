package com.nightjar.skyway.cli.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FounderSelectorTest {
  private final UUID successorId = new UUID(1, 1);
  @TempDir Path directory;

  @BeforeEach
  void recordChange() {
    new ChangeRecord(successorId, false, null, Map.of()).writeRecord(directory);
  }

  @Test
  void selectsFirstMajorityAgainWhileItsIncarnationsRun() {
    assertThat(selectFounders(Map.of("c", "1"))).isEmpty();
    assertThat(selectFounders(Map.of("a", "1", "b", "1"))).containsOnly("a", "b");
    assertThat(selectFounders(Map.of("a", "1", "b", "1"))).containsOnly("a", "b");
  }

  @Test
  void selectsNoSecondMajorityWhileMemberIsMissing() {
    assertThat(selectFounders(Map.of("a", "1", "b", "1"))).containsOnly("a", "b");
    assertThat(selectFounders(Map.of("b", "2", "c", "1"))).isEmpty();
    assertThat(selectFounders(Map.of("a", "2", "b", "2", "c", "1"))).containsOnly("a", "b", "c");
  }

  @Test
  void needsEveryMemberWithoutRecordOfChange() {
    new ChangeRecord(new UUID(2, 2), false, null, Map.of()).writeRecord(directory);
    assertThat(selectFounders(Map.of("a", "1", "b", "1"))).isEmpty();
    assertThat(selectFounders(Map.of("a", "1", "b", "1", "c", "1"))).containsOnly("a", "b", "c");
  }

  /** Each call stands for a new run of the command. */
  private Set<String> selectFounders(Map<String, String> incarnationsByNode) {
    return new FounderSelector(directory, successorId)
        .selectFounders(List.of("a", "b", "c"), incarnationsByNode);
  }
}
