package com.nightjar.skyway.link;

/** Arithmetic in GF(256). */
final class GaloisField {
  static final int POLYNOMIAL = 0x11d;

  private static final int GROUP_ORDER = 255;
  private static final int[] POWERS = new int[2 * GROUP_ORDER];
  private static final int[] LOGARITHMS = new int[GROUP_ORDER + 1];

  static {
    int power = 1;
    for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
      POWERS[exponent] = power;
      POWERS[exponent + GROUP_ORDER] = power;
      LOGARITHMS[power] = exponent;
      power = (power << 1) ^ ((power >> 7) * POLYNOMIAL);
    }
  }

  private GaloisField() {}

  static int multiplyElements(int left, int right) {
    return left == 0 || right == 0 ? 0 : POWERS[LOGARITHMS[left] + LOGARITHMS[right]];
  }

  static int invertElement(int element) {
    return POWERS[GROUP_ORDER - LOGARITHMS[element]];
  }
}
