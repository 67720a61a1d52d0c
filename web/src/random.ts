/** Returns `byteCount` unpredictable bytes in hexadecimal. */
export function generateRandomId(byteCount: number): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(byteCount)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}
