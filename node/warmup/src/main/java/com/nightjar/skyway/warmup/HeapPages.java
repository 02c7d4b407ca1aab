package com.nightjar.skyway.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/** The pages of this process's G1 heap, which starts at {@code startAddress}. */
record HeapPages(long startAddress) {
  private static final Pattern ADDRESS_RANGE = Pattern.compile("\\[0x(\\p{XDigit}+), ");

  /** One huge page. A call blocks the process's other threads from mapping memory. */
  private static final long CHUNK_BYTES = 2L << 20;

  private static final int MADV_POPULATE_WRITE = 23;

  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

  static HeapPages findHeap() throws JMException {
    ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    Object description =
        ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    Matcher range = ADDRESS_RANGE.matcher(description.toString());
    if (!range.find()) {
      throw new IllegalStateException("GC.heap_info has no address range: " + description);
    }
    return new HeapPages(Long.parseUnsignedLong(range.group(1), 16));
  }

  /**
   * Makes the pages resident without changing their content. The call is native, so a slow page
   * fault does not delay a safepoint. Linux before 5.14 refuses it, which only costs speed.
   */
  void touchRange(long startOffset, long endOffset) {
    for (long offset = startOffset & -CHUNK_BYTES; offset < endOffset; offset += CHUNK_BYTES) {
      try {
        MADVISE.invokeExact(startAddress + offset, CHUNK_BYTES, MADV_POPULATE_WRITE);
      } catch (Throwable error) {
        throw new IllegalStateException("madvise could not be called", error);
      }
    }
  }
}
