/** The timers that more than one part of the state machine uses. */

/** Two and a half heartbeat intervals. After it the client looks for another owner. */
export const SILENCE_TIMEOUT_MS = 500;
/** The silence after which the application is told, so that a false suspicion or a move to the standby shows nothing. */
export const RECONNECTING_TIMEOUT_MS = 1000;
/** Exceeds the frame interval of a screen share. */
export const MEDIA_SILENCE_TIMEOUT_MS = 250;
/** Closes a silent connection. The replica has closed its end long before. */
export const ABANDON_TIMEOUT_MS = 10_000;
/** Three heartbeats of a node that holds the hello. */
export const MIN_HELLO_TIMEOUT_MS = 1500;
/** The most that one step adds to the run clock. A page that did not run must not blame the owner for the silence. */
export const MAX_CLOCK_STEP_MS = 250;
/** The resolution of the timers of a search. */
export const SEARCH_TICK_INTERVAL_MS = 50;
/** The delay after the first failure of a node. */
export const FIRST_RETRY_DELAY_MS = 50;
/** Separates the dials of a node that is silent. They overlap, so that a slow handshake can finish. */
export const REDIAL_INTERVAL_MS = 500;
/** Cancels a dial while an older one of its URL is pending, and thus bounds their number. */
export const DIAL_TIMEOUT_MS = 2500;
/** Follows the reply `retry` to a request or to a query of the history. */
export const RESEND_DELAY_MS = 1000;
