package com.nightjar.skyway.replica.message;

import java.util.function.Consumer;

/** The replicas of the preceding generation on other machines. Any thread may call it. */
public interface RemotePredecessor {
  RemotePredecessor NONE = (_, _, _) -> {};

  /**
   * Requests the plans above {@code after} from the predecessor's node {@code sourceIndex}, modulo
   * their number. {@code onResponse} runs on any thread, or never if the request fails.
   */
  void requestPage(int sourceIndex, long after, Consumer<PeerMessage.HistoryResponse> onResponse);
}
