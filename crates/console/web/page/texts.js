// Every text of the page, in each of `LANGUAGES`. `{0}` stands for the first argument.

export const LANGUAGES = { en: "English", da: "Dansk" };
const LANGUAGE_KEY = "quayvox-page-language";

/** @satisfies {Record<string, [string, string]>} */
const TEXTS = {
  loading: ["Starting…", "Starter…"],
  enrolling: ["Setting up this phone…", "Sætter telefonen op…"],
  enrolment_delayed: [
    "The port's system does not answer. Still trying.",
    "Havnens system svarer ikke. Prøver fortsat.",
  ],
  enrolment_failed: ["This phone is not set up yet", "Telefonen er ikke sat op endnu"],
  not_enrolled: ["Scan your QR code", "Scan din QR-kode"],
  not_enrolled_detail: [
    "Ask a dispatcher for one, and scan it with this phone's camera.",
    "Bed en disponent om en, og scan den med telefonens kamera.",
  ],
  paste_link: ["Or paste the link", "Eller indsæt linket"],
  invalid_link: ["That is not a Quayvox link.", "Det er ikke et Quayvox-link."],
  link_refused: ["This link no longer works", "Linket virker ikke længere"],
  link_refused_detail: [
    "It has been used, or has expired. Ask a dispatcher for a new one.",
    "Det er brugt eller udløbet. Bed en disponent om et nyt.",
  ],
  revoked: ["Your access has ended", "Din adgang er ophørt"],
  revoked_detail: [
    "This phone cannot hear, talk or raise an emergency. Ask a dispatcher for a new QR code.",
    "Telefonen kan ikke høre, tale eller sende nødkald. Bed en disponent om en ny QR-kode.",
  ],
  replace_question: ["Use the new link?", "Vil du bruge det nye link?"],
  replace_detail: [
    "This phone is set up as {0}. The new link replaces that.",
    "Telefonen er sat op som {0}. Det nye link erstatter det.",
  ],
  use_new_link: ["Use the new link", "Brug det nye link"],
  continue_as: ["Continue as {0}", "Fortsæt som {0}"],
  other_tab: ["Quayvox is open somewhere else", "Quayvox er åben et andet sted"],
  other_tab_detail: ["This window cannot hear or talk.", "Dette vindue kan ikke høre eller tale."],
  use_here: ["Use it here", "Brug den her"],
  turned_off: ["Voice is off", "Tale er slået fra"],
  turned_off_detail: [
    "You hear nothing, not even an evacuation.",
    "Du hører intet, heller ikke en evakuering.",
  ],
  turn_on: ["Turn on", "Slå til"],
  unsupported: ["Open this link in Chrome", "Åbn linket i Chrome"],
  unsupported_detail: [
    "This browser cannot keep a key or use the microphone. Your link has not been used.",
    "Denne browser kan ikke gemme en nøgle eller bruge mikrofonen. Dit link er ikke brugt.",
  ],
  no_module: ["This server has no voice", "Serveren har ingen tale"],
  no_module_detail: ["Its operator must build it with `make build`.", "Den skal bygges med `make build`."],
  try_again: ["Try again", "Prøv igen"],

  link_up: ["Connected", "Forbundet"],
  link_slow: ["Slower link", "Langsommere"],
  link_connecting: ["Connecting…", "Forbinder…"],
  link_down: ["No link", "Afbrudt"],
  menu: ["Menu", "Menu"],
  channel: ["Channel", "Kanal"],
  no_channel: ["No channel", "Ingen kanal"],
  choose_channel: ["Choose a channel", "Vælg en kanal"],
  listen_only: ["Listen only", "Kun lytning"],
  safety_critical: ["Safety-critical", "Sikkerhedskritisk"],
  recorded: ["Recorded", "Optages"],
  patched: ["Patched to {0}", "Koblet til {0}"],
  no_one_talking: ["No one is talking", "Ingen taler"],
  talkers: ["Talking now", "Taler nu"],

  hold_to_talk: ["Hold to talk", "Hold for at tale"],
  talking: ["Talking", "Du taler"],
  click_to_stop: ["Click again to stop", "Klik igen for at stoppe"],
  cannot_talk: ["Cannot talk", "Kan ikke tale"],
  muted: ["A dispatcher has muted you", "En disponent har slået din mikrofon fra"],
  no_microphone: ["No microphone", "Ingen mikrofon"],
  not_signed_in: ["No one is signed in", "Ingen er logget ind"],
  call_dispatch: ["Call dispatch", "Kald disponent"],
  emergency: ["Emergency", "Nødkald"],
  hold_hint: ["Hold down", "Hold nede"],
  hold_longer: ["Not sent. Hold the button until it is full.", "Ikke sendt. Hold knappen, til den er fyldt."],
  emergency_not_sent: [
    "Not sent: voice is not running. Try again, or get help another way.",
    "Ikke sendt: Tale kører ikke. Prøv igen, eller få hjælp på anden vis.",
  ],

  evacuate: ["Evacuate {0}", "Evakuér {0}"],
  drill: ["Drill: evacuate {0}", "Øvelse: Evakuér {0}"],
  evacuate_detail: ["Go to the muster point, then confirm.", "Gå til samlingsstedet, og bekræft så."],
  evacuation_confirmed: [
    "You have confirmed. Stay at the muster point.",
    "Du har bekræftet. Bliv på samlingsstedet.",
  ],
  evacuation_confirmed_offline: [
    "Your confirmation is sent when the link is up. Tell someone at the muster point.",
    "Din bekræftelse sendes, når der er forbindelse. Sig det til nogen på samlingsstedet.",
  ],
  confirm_evacuation: ["I am safe", "Jeg er i sikkerhed"],
  evacuation_ended: ["The evacuation has ended.", "Evakueringen er afsluttet."],
  own_emergency: ["Emergency raised", "Nødkald sendt"],
  own_emergency_detail: [
    "Say what has happened. Waiting for a dispatcher.",
    "Sig, hvad der er sket. Venter på en disponent.",
  ],
  own_emergency_offline: ["Emergency waiting for a link", "Nødkald venter på forbindelse"],
  own_emergency_offline_detail: [
    "It may not have arrived. Get help another way too.",
    "Det er måske ikke nået frem. Få også hjælp på anden vis.",
  ],
  position_shared: ["Your position is shared.", "Din position deles."],
  emergency_acknowledged: ["{0} has your emergency", "{0} har modtaget dit nødkald"],
  emergency_of: ["Emergency: {0}", "Nødkald: {0}"],
  call_calling: ["Calling {0}", "Kalder {0}"],
  call_ringing: ["Call from {0}", "Opkald fra {0}"],
  call_active: ["Call with {0}", "Samtale med {0}"],
  answer: ["Answer", "Svar"],
  decline: ["Decline", "Afvis"],
  hang_up: ["Hang up", "Læg på"],
  call_failed: [
    "The call failed. If someone is in danger, hold Emergency.",
    "Opkaldet mislykkedes. Hold Nødkald nede, hvis nogen er i fare.",
  ],
  sign_in_failed: ["You are not signed in.", "Du er ikke logget ind."],
  command_failed: ["That did not work.", "Det lykkedes ikke."],

  link_lost: ["You cannot hear or talk", "Du kan ikke høre eller tale"],
  link_lost_detail: [
    "No link. Check the Wi-Fi. Silence is not “all clear”.",
    "Ingen forbindelse. Tjek wi-fi. Stilhed betyder ikke “alt klar”.",
  ],
  restarting: ["Voice is restarting after an error.", "Tale genstarter efter en fejl."],
  sound_blocked: ["Tap to turn the sound on", "Tryk for at slå lyden til"],
  earpiece_lost: ["The sound has stopped", "Lyden er stoppet"],
  microphone_blocked: [
    "Allow the microphone in the browser's settings for this site.",
    "Tillad mikrofonen i browserens indstillinger for dette websted.",
  ],
  microphone_lost: [
    "Allow or connect a microphone, and end other calls.",
    "Tillad eller tilslut en mikrofon, og afslut andre opkald.",
  ],
  contact_lost: ["Contact lost: {0}", "Kontakt mistet: {0}"],
  contact_lost_detail: ["Stop the lift.", "Stop løftet."],
  members_unreachable: ["Some of your channel cannot be reached", "Nogle på din kanal kan ikke nås"],
  suspended: ["The phone paused this page for {0} s", "Telefonen satte siden på pause i {0} s"],
  suspended_detail: [
    "You may have missed speech. Keep the page open and the screen on.",
    "Du kan have misset tale. Hold siden åben og skærmen tændt.",
  ],
  speech_restricted: ["You can only listen on {0}", "Du kan kun lytte på {0}"],
  speech_restricted_detail: [
    "It is safety-critical, and a phone is too slow to signal a lift.",
    "Den er sikkerhedskritisk, og en telefon er for langsom til at dirigere et løft.",
  ],
  on_tcp: ["Speech is slower on this network", "Tale er langsommere på dette netværk"],
  on_tcp_detail: [
    "It blocks UDP, so words can be late or lost.",
    "Det blokerer UDP, så ord kan komme sent eller gå tabt.",
  ],
  on_fallback: [
    "This site's relays are down, so speech is slower",
    "Stedets servere er nede, så tale er langsommere",
  ],
  storage_failed: ["The phone cannot save your settings", "Telefonen kan ikke gemme dine indstillinger"],
  position_question: ["Share your position in an emergency?", "Del din position i en nødsituation?"],
  position_question_detail: [
    "Only during your emergency or an evacuation.",
    "Kun under dit nødkald eller en evakuering.",
  ],
  allow: ["Allow", "Tillad"],
  not_now: ["Not now", "Ikke nu"],
  silence: ["Silence", "Slå lyd fra"],
  ok: ["OK", "OK"],

  cue_moved: [
    "Your channels changed. Press again to talk.",
    "Dine kanaler er ændret. Tryk igen for at tale.",
  ],
  cue_unmuted: ["You can talk again.", "Du kan tale igen."],
  cue_no_listeners: ["No one is listening.", "Ingen lytter."],
  cue_not_heard: ["Not everyone hears you.", "Ikke alle hører dig."],
  cue_stuck_button: ["You are still talking.", "Du taler stadig."],
  cue_member_left: ["A member has left the channel.", "Et medlem har forladt kanalen."],
  cue_microphone_opened: ["Your microphone is open.", "Din mikrofon er åben."],
  cue_microphone_closed: ["Your microphone is closed.", "Din mikrofon er lukket."],
  cue_emergency_warning: [
    "Press the talk button, or an emergency is raised.",
    "Tryk på taleknappen, ellers sendes et nødkald.",
  ],
  cue_alert_only: ["Only your alert is sent. No one hears you.", "Kun din alarm sendes. Ingen hører dig."],
  cue_call_ended: ["You talk on your channel again.", "Du taler på din kanal igen."],
  cue_patched: ["Other channels now hear you too.", "Andre kanaler hører dig nu også."],
  cue_unpatched: ["Only your channel hears you again.", "Kun din kanal hører dig igen."],

  sign_in_title: ["Sign in with your badge", "Log ind med dit kort"],
  badge: ["Badge", "Kort"],
  sign_in: ["Sign in", "Log ind"],
  scan_badge: ["Read the badge with NFC", "Læs kortet med NFC"],
  hold_badge: ["Hold the badge to the back of the phone.", "Hold kortet mod telefonens bagside."],
  sign_out: ["Sign out", "Log ud"],
  call_person: ["Name or employee number", "Navn eller medarbejdernummer"],
  call: ["Call", "Kald"],
  volume: ["Volume {0}%", "Lydstyrke {0} %"],
  quieter: ["Quieter", "Lavere"],
  louder: ["Louder", "Højere"],
  radio_check: ["Radio check", "Radiotjek"],
  radio_check_started: ["Speak for 3 s. Then you hear yourself.", "Tal i 3 s. Så hører du dig selv."],
  radio_check_result: ["Radio check: {0}% came back.", "Radiotjek: {0} % kom tilbage."],
  install: ["Add to the home screen", "Føj til startskærmen"],
  update: ["Restart with the new version", "Genstart med den nye version"],
  turn_off: ["Turn voice off", "Slå tale fra"],
  cannot_turn_off: [
    "Voice stays on during your emergency, and until you confirm an evacuation.",
    "Tale forbliver slået til under dit nødkald, og til du bekræfter en evakuering.",
  ],
  guest_until: ["Guest until {0}", "Gæst indtil {0}"],
  locked_phone: [
    "Keep this page open. A locked phone may not hear, talk or sound an evacuation.",
    "Hold siden åben. En låst telefon kan måske ikke høre, tale eller varsle en evakuering.",
  ],
  no_stored_copy: [
    "This browser cannot store the page, perhaps because it does not trust the certificate. One server's failure can then stop voice.",
    "Browseren kan ikke gemme siden, måske fordi den ikke stoler på certifikatet. En fejl på én server kan så stoppe talen.",
  ],
  close: ["Close", "Luk"],
};

/** @typedef {keyof typeof TEXTS} TextKey */

function chooseLanguage() {
  let stored = null;
  try {
    stored = localStorage.getItem(LANGUAGE_KEY);
  } catch {
    // Storage is blocked, which the page then explains in the browser's language.
  }
  const candidates = [stored ?? "", ...navigator.languages].map((tag) => tag.split("-")[0]);
  return candidates.find((code) => code in LANGUAGES) ?? "en";
}

export let language = chooseLanguage();

/** @param {string} code */
export function setLanguage(code) {
  language = code;
  localStorage.setItem(LANGUAGE_KEY, code);
}

/**
 * @param {string} key
 * @returns {key is TextKey}
 */
export const isTextKey = (key) => key in TEXTS;

/** @type {(key: TextKey, ...values: (string | number)[]) => string} */
export const getText = (key, ...values) =>
  TEXTS[key][Object.keys(LANGUAGES).indexOf(language)].replace(/\{(\d)\}/g, (_, index) =>
    String(values[index]),
  );
