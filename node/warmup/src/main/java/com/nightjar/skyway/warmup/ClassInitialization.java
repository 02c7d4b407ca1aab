package com.nightjar.skyway.warmup;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.util.regex.Pattern;

/**
 * Initializes a node's classes before any code is compiled. Compiled code is discarded when it
 * first reaches a class that was not initialized, which for those of a takeover is the worst
 * moment.
 */
final class ClassInitialization {
  private static final Pattern NODE_CLASS_NAME =
      Pattern.compile(
          "com\\.nightjar\\.skyway\\.(model|engine|replication|storage|replica|server\\.(admission|http|service|transport))\\..*");

  private ClassInitialization() {}

  static void initializeNodeClasses() throws IOException, ClassNotFoundException {
    for (ClassPath.ClassInfo info :
        ClassPath.from(ClassInitialization.class.getClassLoader()).getAllClasses()) {
      if (NODE_CLASS_NAME.matcher(info.getName()).matches()) {
        Class.forName(info.getName());
      }
    }
  }
}
