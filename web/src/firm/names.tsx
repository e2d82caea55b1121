// A field for someone's name, which completes from those who have signed in.

import { useSignal } from "@preact/signals";
import type { InputHTMLAttributes } from "preact";
import { useEffect, useId } from "preact/hooks";
import type { Client } from "../api/client";
import type { UserList } from "../api/types";
import { list } from "../ui/format";
import { warn, warnIfUnsaved } from "../ui/notices";

const MOST = 1000;

/** The first thousand, and in a larger firm those that hold what has been typed. */
export function useUsers(client: Client, typed = ""): string[] {
  const [names, isPart] = [useSignal<string[]>([]), useSignal(false)];
  const q = isPart.value ? typed : "";
  useEffect(() => {
    const note = ({ users, next }: UserList) => {
      names.value = [
        ...new Set([...users.filter(({ disabled }) => !disabled).map(({ name }) => name), ...names.value]),
      ];
      isPart.value ||= Boolean(next);
    };
    client.get<UserList>("/users", { q, limit: MOST }).then(note, String);
  }, [client, q]);
  return names.value;
}

type Field = Pick<InputHTMLAttributes<HTMLInputElement>, "name" | "required" | "onInput" | "onChange">;

export function NameInput({ names, ...rest }: { names: string[] } & Field) {
  const id = useId();
  return (
    <>
      <input {...rest} list={id} maxLength={1000} autocomplete="off" />
      <datalist id={id}>
        {names.map((name) => (
          <option key={name} value={name} />
        ))}
      </datalist>
    </>
  );
}

/** Says what is worth knowing of a change of rights: a name that may be misspelt, and who has yet to hear. */
export function report(reply: { saved: boolean; unconfirmed: string[] }, unknown: string[] = []): void {
  warnIfUnsaved(reply);
  if (unknown.length)
    warn(`Saved, but nobody is known by the name ${list(unknown.map((name) => `“${name}”`))}. Check the spelling.`);
  if (reply.unconfirmed.length)
    warn(`Not confirmed by ${list(reply.unconfirmed)}. A machine that is cut off goes by what it knew until it hears.`);
}
