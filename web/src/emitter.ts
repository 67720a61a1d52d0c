type Listener<Arguments extends unknown[]> = (...values: Arguments) => void;

export type Emit<Events extends Record<keyof Events, unknown[]>> = <Name extends keyof Events>(
  name: Name,
  ...values: Events[Name]
) => void;

/** A typed event emitter. `Events` maps each event name to its listener's parameters. */
export class Emitter<Events extends Record<keyof Events, unknown[]>> {
  #listeners: { [Name in keyof Events]?: Set<Listener<Events[Name]>> } = {};

  /** Adds `listener` and returns a function that removes it. */
  on<Name extends keyof Events>(name: Name, listener: Listener<Events[Name]>): () => void {
    (this.#listeners[name] ??= new Set()).add(listener);
    return () => this.#listeners[name]?.delete(listener);
  }

  protected removeAllListeners(): void {
    this.#listeners = {};
  }

  /** An exception in a listener is reported to the page, and stops neither the other listeners nor the caller. */
  protected readonly emit: Emit<Events> = (name, ...values) => {
    for (const listener of [...(this.#listeners[name] ?? [])]) {
      // An earlier listener may have removed this one.
      if (!this.#listeners[name]?.has(listener)) continue;
      try {
        listener(...values);
      } catch (error) {
        reportError(error);
      }
    }
  };
}
