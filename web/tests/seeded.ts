// Random numbers that a seed repeats.

export const SEED = Number(process.env.SEED ?? 1);

export type Random = (below: number) => number;

export function generator(seed: number): Random {
  let state = Math.imul(seed, 0x9e3779b9) | 1;
  return (below) => {
    state ^= state << 13;
    state ^= state >>> 17;
    state ^= state << 5;
    return (state >>> 0) % below;
  };
}

export function pick<Item>(random: Random, items: readonly Item[]): Item {
  return items[random(items.length)]!;
}
