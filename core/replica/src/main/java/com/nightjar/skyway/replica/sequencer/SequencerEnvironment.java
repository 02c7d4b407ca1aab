package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replication.ReplicationEnvironment;
import com.nightjar.skyway.replication.RestartRecord;
import java.nio.ByteBuffer;

/** What the sequencer needs besides clocks, network and queues. */
public interface SequencerEnvironment extends NodeEnvironment {
  /** See {@link ReplicationEnvironment#getLinkState}. */
  LinkState getLinkState(int nodeIndex);

  /** See {@link ReplicationEnvironment#appendRecord}. */
  long appendRecord(ByteBuffer record);

  /** See {@link ReplicationEnvironment#truncateLogBefore}. */
  void truncateLogBefore(long sequence);

  /** See {@link ReplicationEnvironment#storeRestartRecord}. */
  void storeRestartRecord(RestartRecord record);
}
