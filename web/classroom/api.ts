/** The API of `rsfu dev`. A real application gets its tokens from its own backend. */

export interface Login {
  room: string;
  identity: string;
  name: string;
  /** `rsfu dev` signs whichever role the page asks for. */
  role: string;
}

export interface NodeStatus {
  name: string;
  state: "running" | "paused" | "stopped";
}

export interface RoomStatus {
  name: string;
  owner: string;
  epoch: number;
  reason: string;
}

export function fetchToken(login: Login): Promise<{ token: string; urls: string[] }> {
  return callApi("token", { method: "POST", body: JSON.stringify(login) }).then((response) => response.json());
}

/** `groups` has the identities of each group. Everyone else returns to the main group. */
export async function replaceGroups(room: string, groups: Record<string, string[]>): Promise<void> {
  await callApi("groups", { method: "PUT", body: JSON.stringify({ room, groups }) });
}

export async function moderateParticipant(action: "mute" | "remove", room: string, identity: string): Promise<void> {
  await callApi(action, { method: "POST", body: JSON.stringify({ room, identity }) });
}

export function fetchCluster(): Promise<{ nodes: NodeStatus[]; rooms: RoomStatus[] }> {
  return callApi("cluster").then((response) => response.json());
}

export async function runNodeAction(node: string, action: string): Promise<void> {
  await callApi(`nodes/${node}/${action}`, { method: "POST" });
}

async function callApi(path: string, options?: RequestInit): Promise<Response> {
  const response = await fetch(`/api/${path}`, options).catch((cause: unknown) => {
    throw new Error("The server does not respond.", { cause });
  });
  if (!response.ok) throw new Error(await response.text());
  return response;
}
