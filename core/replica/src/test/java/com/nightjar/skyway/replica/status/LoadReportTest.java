package com.nightjar.skyway.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.Steering;
import org.junit.jupiter.api.Test;

final class LoadReportTest {
  @Test
  void keepsFormatOfVersion5WithoutGrant() {
    assertThat(encodeReport(new LoadReport(true, 2, 3, 4, 5, Steering.NONE, null)))
        .containsExactly(1, 2, 3, 4, 5, 0);
  }

  @Test
  void decodesGrant() {
    LoadReport report =
        new LoadReport(false, 2, 3, 4, 5, Steering.NONE, new Grant(6, 7, 8, 9, true, false, true));

    assertThat(LoadReport.readFrom(new BinaryReader(encodeReport(report)), 1)).isEqualTo(report);
  }

  private static byte[] encodeReport(LoadReport report) {
    BinaryWriter writer = new BinaryWriter(16);
    report.writeTo(writer);
    return writer.toByteArray();
  }
}
