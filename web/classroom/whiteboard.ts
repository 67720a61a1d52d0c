/**
 * The whiteboard. The room's attribute `board` names the open page. A finished stroke is a durable message, which late
 * joiners read from the history, and a stroke in progress is a lossy one. Both have the data "PAGE X,Y X,Y ...".
 */

import type { Session } from "../src/index.js";
import { getElement, renderToggle, setClickHandler, showError } from "./dom.js";

export const BOARD_TOPIC = "board";
/** Splits a long stroke, so that each part fits a lossy message. */
const MAX_POINT_COUNT = 100;
/** Removes a stroke in progress whose author has stopped without finishing it. */
const DRAFT_TIMEOUT_MS = 3000;

const board = getElement("board").firstElementChild as SVGSVGElement;

export function enableWhiteboard(session: Session): void {
  const drafts = new Map<string | undefined, Element>();
  const renderBoard = (): void => {
    const isOpen = session.roomAttributes.board !== undefined;
    getElement("board").hidden = !isOpen;
    getElement("whiteboard").hidden = !session.grants.attributes?.room?.includes("board");
    renderToggle("whiteboard", isOpen, isOpen ? "Close whiteboard" : "Open whiteboard");
    for (const stroke of board.querySelectorAll("polyline")) {
      if (stroke.dataset.page !== session.roomAttributes.board) stroke.remove();
    }
  };
  board.replaceChildren();
  session.on("groupChanged", () => board.replaceChildren());
  for (const event of ["attached", "roomAttributesChanged", "grantsChanged"] as const) session.on(event, renderBoard);
  session.on("message", (message) => {
    if (message.topic !== BOARD_TOPIC) return;
    drafts.get(message.from)?.remove();
    showStroke(session, message);
  });
  session.on("lossyMessage", (message) => {
    if (message.topic !== BOARD_TOPIC) return;
    drafts.get(message.from)?.remove();
    const draft = showStroke(session, message);
    drafts.set(message.from, draft);
    setTimeout(() => draft.remove(), DRAFT_TIMEOUT_MS);
  });
  setClickHandler(getElement("whiteboard"), () =>
    session.changeAttributes({ room: { board: session.roomAttributes.board ? null : crypto.randomUUID().slice(0, 8) } }),
  );
  board.onpointerdown = (event) => drawStroke(session, event);
}

/** The element is not shown if the stroke belongs to an earlier page, or to another breakout group. */
export function showStroke(session: Session, { data, group }: { data: string; group?: string }): SVGPolylineElement {
  const [page, ...points] = data.split(" ");
  const stroke = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
  stroke.dataset.page = page;
  stroke.setAttribute("points", points.join(" "));
  const isForOwnGroup = group === undefined || group === (session.group === "*" ? "main" : session.group);
  if (page === session.roomAttributes.board && isForOwnGroup) board.append(stroke);
  return stroke;
}

function drawStroke(session: Session, start: PointerEvent): void {
  // A polyline needs two points to show a dot.
  const points = [getPoint(start), getPoint(start)];
  const page = session.roomAttributes.board;
  const getData = (): string => [page, ...points].join(" ");
  const draft = showStroke(session, { data: getData() });
  const finishStroke = (): void => {
    board.onpointermove = board.onlostpointercapture = null;
    session
      .send(BOARD_TOPIC, getData())
      .catch(showError)
      .finally(() => draft.remove());
  };
  board.setPointerCapture(start.pointerId);
  board.onlostpointercapture = finishStroke;
  board.onpointermove = (event) => {
    points.push(getPoint(event));
    draft.setAttribute("points", points.join(" "));
    if (points.length < MAX_POINT_COUNT) {
      if (canDraw(session)) session.sendLossy(BOARD_TOPIC, getData());
    } else {
      finishStroke();
      drawStroke(session, event);
    }
  };
}

/** `sendLossy` throws without the grant. */
function canDraw({ grants }: Session): boolean {
  return grants.send?.some((topic) => topic === BOARD_TOPIC || topic === "*") ?? false;
}

/** Returns the pointer's position in the board's own coordinates, which are the same on every screen. */
function getPoint({ clientX, clientY }: PointerEvent): string {
  const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(board.getScreenCTM()?.inverse());
  return `${Math.round(x)},${Math.round(y)}`;
}
