package dev.braid.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.ResultPosition;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class UnconfirmedRowsTest {
  private final BitSet unloadedRows = new BitSet();
  private final int[] pinCounts = new int[4];
  private final UnconfirmedRows rows =
      new UnconfirmedRows(
          new UnconfirmedRows.Table() {
            @Override
            public boolean writeRow(int edge, int row, ByteWriter entries) {
              if (!unloadedRows.get(row)) {
                entries.writeByte(row);
              }
              return !unloadedRows.get(row);
            }

            @Override
            public void retainRow(int row) {
              pinCounts[row]++;
            }

            @Override
            public void releaseRow(int row) {
              pinCounts[row]--;
            }
          },
          1);

  @Test
  void rowThatIsNotLoadedKeepsItsScanOffsetAndDelaysNoOther() {
    unloadedRows.set(1);
    rows.raiseConfirmedPosition(0, ResultPosition.ofOffsets(new long[] {10}));
    rows.addRow(0, 1);
    rows.raiseConfirmedPosition(0, ResultPosition.ofOffsets(new long[] {20}));
    rows.addRow(0, 2);

    assertThat(takeRows()).containsExactly(2);
    rows.confirmInFlightRows(0);
    assertThat(rows.computeScanOffsets(0)).containsExactly(10);

    unloadedRows.clear();
    assertThat(takeRows()).containsExactly(1);
    rows.confirmInFlightRows(0);
    assertThat(rows.computeScanOffsets(0)).containsExactly(20);
  }

  @Test
  void newSubscriptionGetsEachUnconfirmedRowOnce() {
    rows.addRow(0, 1);
    rows.addRow(0, 2);
    assertThat(takeRows()).containsExactly(1, 2);
    rows.addRow(0, 3);
    rows.addRow(0, 1);
    rows.addRow(0, 1);

    rows.requeueInFlightRows(0);

    assertThat(takeRows()).containsExactly(2, 3, 1);
    rows.confirmInFlightRows(0);
    assertThat(pinCounts).containsOnly(0);
  }

  private byte[] takeRows() {
    ByteWriter entries = new ByteWriter();
    rows.takeRows(0, 0, Integer.MAX_VALUE, Integer.MAX_VALUE, entries);
    return entries.toByteArray();
  }
}
