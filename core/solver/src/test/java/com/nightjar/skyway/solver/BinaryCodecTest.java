package com.nightjar.skyway.solver;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RandomPlans;
import com.nightjar.skyway.model.StateSummary;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BinaryCodecTest {
  @Property(tries = 300)
  void readsPrimitivesAsWritten(@ForAll long number, @ForAll byte[] bytes, @ForAll boolean flag) {
    BinaryWriter writer = new BinaryWriter(0);
    writer.writeVarint(number).writeSignedVarint(number).writeLong(number).writeBytes(bytes);
    writer.writeBoolean(flag).writeString("Zürich 🚁").writeInts(new int[] {0, Integer.MAX_VALUE});
    BinaryReader reader = new BinaryReader(writer.toByteArray());
    assertThat(List.of(reader.readVarint(), reader.readSignedVarint(), reader.readLong()))
        .containsOnly(number);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.readBoolean()).isEqualTo(flag);
    assertThat(reader.readString()).isEqualTo("Zürich 🚁");
    assertThat(reader.readInts()).containsExactly(0, Integer.MAX_VALUE);
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Property(tries = 50)
  void readsRecordsAsWritten(@ForAll long seed) {
    RandomPlans generator = new RandomPlans(seed, AIRSPACE, 4, 2, 2);
    TestHistory history = new TestHistory(AIRSPACE);
    for (int index = 0; index < 30; index++) {
      DecidedPlan decided = history.addPlan(generator.createPlan());
      assertRoundTrip(
          new PlanState(decided, decided.getId()), PlanState::writeTo, PlanState::readFrom);
      assertRoundTrip(
          StateSummary.EMPTY.addPlan(decided, List.of()),
          StateSummary::writeTo,
          StateSummary::readFrom);
    }
    assertRoundTrip(
        new PlanState(null, Long.MAX_VALUE, null), PlanState::writeTo, PlanState::readFrom);
    assertRoundTrip(
        new OccupancyEntry(seed, 3, 29_000_000, 7, Long.MAX_VALUE),
        OccupancyEntry::writeTo,
        OccupancyEntry::readFrom);
  }

  @Property(tries = 2000)
  void decodesCorruptPlanOrRaisesMalformedData(@ForAll long seed, @ForAll byte replacement) {
    Plan plan = new RandomPlans(seed, AIRSPACE, 8, 4, 2).createPlan();
    byte[] content = PlanCodec.encodePlan(plan, AIRSPACE).content();
    content[Math.floorMod(seed, content.length)] = replacement;
    assertThat(org.assertj.core.api.Assertions.catchThrowable(() -> PlanCodec.decodePlan(content)))
        .matches(failure -> failure == null || failure instanceof MalformedDataException);
  }

  @Test
  void rejectsCountAboveRemainingBytes() {
    byte[] bytes = new BinaryWriter(8).writeVarint(Integer.MAX_VALUE).toByteArray();
    assertThatThrownBy(() -> new BinaryReader(bytes).readInts())
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> new BinaryReader(new byte[16], 2, 9).readLong())
        .isInstanceOf(MalformedDataException.class);
  }

  private static <T> void assertRoundTrip(
      T value, BiConsumer<T, BinaryWriter> writeValue, Function<BinaryReader, T> readValue) {
    BinaryWriter writer = new BinaryWriter(1);
    writeValue.accept(value, writer);
    BinaryReader reader = new BinaryReader(writer.toByteArray());
    assertThat(readValue.apply(reader)).isEqualTo(value);
    assertThat(reader.hasRemaining()).isFalse();
  }
}
