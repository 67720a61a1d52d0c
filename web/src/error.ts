import type { ErrorInfo } from "./protocol.js";

/** A refusal, or the reason for which a session ended. */
export class RsfuError extends Error {
  override readonly name = "RsfuError";
  /** An error code of the protocol, or one of the SDK: `join_timeout`, `closed`, `browser_error` or `outcome_unknown`. */
  readonly code: string;

  constructor({ code, message }: ErrorInfo) {
    super(message ? `${code}: ${message}` : code);
    this.code = code;
  }
}
