// What a reviewer has read of a run that is still being written. An acceptance covers no more than that.

import { signal } from "@preact/signals";
import type { Passage } from "../api/types";
import { STEADY_MS } from "../ui/aim";
import type { Study } from "./review";

export class Reading {
  /** The run as it was opened, or when its reviewer last asked for what is new. */
  readonly read = signal<Study | undefined>(undefined);
  /** The latest studies, each with when it was shown. */
  private shown: { study: Study; time: number }[] = [];
  private pointedOut = new Set<string>();

  clear(): void {
    [this.read.value, this.shown, this.pointedOut] = [undefined, [], new Set()];
  }

  show(study: Study): void {
    if (!this.hasGrown(study)) this.read.value = study;
    this.shown = [...this.shown.slice(Math.max(0, this.steadyIndex())), { study, time: performance.now() }];
  }

  private steadyIndex(): number {
    return this.shown.findLastIndex(({ time }) => time <= performance.now() - STEADY_MS);
  }

  /** The study that a click which comes now was aimed at. */
  get aimedAt(): Study {
    return this.shown[Math.max(0, this.steadyIndex())]!.study;
  }

  hasGrown({ run, passages }: Study): boolean {
    const read = this.read.value;
    const work = (all: Passage[]) => all.map(({ id, written }) => id + written).join();
    return read !== undefined && run.last !== read.run.last && work(passages) !== work(read.passages);
  }

  readOn(study: Study): void {
    this.pointedOut = this.unread(study);
    this.read.value = study;
  }

  /** The passages to mark as new: those that are unread, or that the reviewer is reading now. */
  news(study: Study): Set<string> {
    return new Set([...this.pointedOut, ...this.unread(study)]);
  }

  /** The passages in which the run has written since. */
  unread(study: Study): Set<string> {
    const known = new Set(this.read.value?.passages.map(({ id, written }) => id + written));
    const fresh = this.hasGrown(study) ? study.passages.filter(({ id, written }) => !known.has(id + written)) : [];
    return new Set(fresh.map(({ id }) => id));
  }
}
