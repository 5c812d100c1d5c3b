// Buttons for actions. An action is {label, role, isAvailable(object), describeDialog(object)},
// where the role defaults to operator. The controllers enforce the roles; this only hides buttons.

import {openActionDialog} from "./dialog.js";
import {createElement} from "./dom.js";

const ROLES = ["viewer", "operator", "administrator"];

let identity = null;

export const getIdentity = () => identity;

export function setIdentity(value) {
  identity = value;
}

export function createActionButtons(actions, object) {
  return actions
    .filter(({role = "operator"}) => ROLES.indexOf(identity.role) >= ROLES.indexOf(role))
    .filter(action => action.isAvailable?.(object) ?? true)
    .map(action => createElement(
      "button",
      {class: action.style, click: () => openActionDialog(action, action.describeDialog(object))},
      action.label));
}

// Returns a table's column.
export const createActionColumn = actions =>
  ["", row => createElement("div.controls", createActionButtons(actions, row)), "actions"];
