/* The C interface of a Quayvox headset. Link with -lquayvox_ffi; see docs/embedding.md.
 *
 * The program owns the UDP sockets, the clock and the sound devices. Calls on one headset must not
 * overlap; different headsets are independent. Only the calls that enrol, open and close a headset
 * block, but any call may allocate. The library starts threads that write its files, so do not
 * unload it. It keeps no pointer after a call returns.
 *
 * now_us is a monotonic time in microseconds, below 2^62, that advances during a suspend, such as
 * CLOCK_BOOTTIME. Strings are NUL-terminated UTF-8. */
#ifndef QUAYVOX_H
#define QUAYVOX_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define QUAYVOX_ABI_VERSION 1
#define QUAYVOX_SAMPLE_RATE 48000
#define QUAYVOX_MAX_SAMPLE_COUNT 48000
#define QUAYVOX_MAX_ANNOUNCEMENT_SAMPLE_COUNT 720000
#define QUAYVOX_MAX_DATAGRAM_SIZE 1200

/* Each function that returns int returns 0 or more on success, and otherwise one of these. */
#define QUAYVOX_ERROR (-1)
/* A defect in the library, which also writes it to stderr. The call's input is discarded, and the
 * headset stays usable. If it repeats, close the headset and open it again. */
#define QUAYVOX_PANIC (-2)
/* Only from quayvox_enrol_headset: no control node, or no majority of them, has answered. */
#define QUAYVOX_UNAVAILABLE (-3)

typedef struct quayvox_headset quayvox_headset;

/* Zero is the default of each field after the first two. */
typedef struct {
    uint32_t abi_version;         /* QUAYVOX_ABI_VERSION. */
    const char *credentials_path; /* Its directory must be writable: renewal replaces the file. */
    const char *state_path;       /* Default: credentials_path plus ".state". */
    const char *site;             /* Default: the site in the credentials. */
    const char *channel;          /* Default: the stored selection. */
    uint32_t input_latency_us;    /* From the microphone to quayvox_capture_audio; at most 1 s. */
    uint32_t output_latency_us;   /* From quayvox_render_audio to the earpiece; at most 1 s. */
    bool is_listen_only;          /* The device has no microphone. */
    bool has_second_link;         /* The program has a socket on each of two networks. */
} quayvox_options;

typedef struct {
    uint8_t ip[16]; /* Network byte order; an IPv4 address uses the first 4 bytes. */
    uint16_t port;  /* Host byte order. */
    bool is_ipv6;
} quayvox_address;

typedef struct {
    quayvox_address destination;
    bool uses_link[2]; /* Send it on each link whose entry is true. */
    bool is_best_effort; /* Mark it DSCP 0, and any other EF (46). */
    size_t length;
    uint8_t bytes[QUAYVOX_MAX_DATAGRAM_SIZE];
} quayvox_datagram;

/* Returns the message of this thread's last failed call. It is valid until the next failure. */
const char *quayvox_get_error(void);

/* Creates the file at credentials_path from an enrolment token, over HTTPS. Returns 1, or 0 if the
 * file exists, so it may precede each quayvox_open_headset. label is this pooled device's, for a
 * rack's token, and may otherwise be NULL. After QUAYVOX_UNAVAILABLE or a crash, repeat the call. */
int quayvox_enrol_headset(const char *token, const char *label, const char *credentials_path);

int quayvox_open_headset(const quayvox_options *options, uint64_t now_us, quayvox_headset **headset);

/* Waits at most 2 s for the state file, and frees the headset. NULL is ignored. For a planned exit,
 * first execute "quit" and run until the "stopped" event, or a safety-critical crew gets its alarm. */
void quayvox_close_headset(quayvox_headset *headset);

int quayvox_handle_datagram(quayvox_headset *headset, uint64_t now_us, const quayvox_address *source,
                            const uint8_t *bytes, size_t length);

/* Runs the timers that are due. Returns 1 with a datagram to send, or 0 if there is none. Call it
 * until it returns 0 after each input, and at the time from quayvox_get_deadline. */
int quayvox_poll_datagram(quayvox_headset *headset, uint64_t now_us, quayvox_datagram *datagram);

int quayvox_get_deadline(quayvox_headset *headset, uint64_t *deadline_us);

/* Pass each block of mono samples in -1..1 as the device delivers or requests it, also while nobody
 * talks. Use blocks of 2.5 or 5 ms. The library smooths the times of the calls. A device that
 * transfers nothing for 1.2 s is reported as faulty. A panic renders silence. */
int quayvox_capture_audio(quayvox_headset *headset, uint64_t now_us, const float *samples, size_t sample_count);
int quayvox_render_audio(quayvox_headset *headset, uint64_t now_us, float *samples, size_t sample_count);

/* Executes a command of docs/headset.md, such as "press", "emergency", "call Anna" or
 * "sign-in 04A1B2".
 * With over 15 ms of input latency, a talk command waits for the audio captured before it, and a
 * later failure is an "error" event. With over 200 ms, the microphone counts as lost.
 * "status" produces a "status" event. */
int quayvox_execute_command(quayvox_headset *headset, uint64_t now_us, const char *command);

/* Returns 1 with an event of docs/headset.md as a JSON object, or 0 if there is none. *json is valid
 * until the next quayvox_poll_event or quayvox_close_headset. The newest 1,024 events are kept. */
int quayvox_poll_event(quayvox_headset *headset, const char **json);

/* Call it within 100 ms when a device is unplugged or muted, and again when it recovers. */
int quayvox_set_device_faults(quayvox_headset *headset, uint64_t now_us, bool is_microphone_lost,
                              bool is_earpiece_lost, bool is_talk_control_lost);

/* For a loudspeaker: removes its sound from the microphone, which takes 9 ms of the deadline. Call it
 * before the first block. */
int quayvox_enable_echo_cancellation(quayvox_headset *headset);

/* Optional: tells the relays at once that a socket has a new local address. */
int quayvox_handle_address_change(quayvox_headset *headset, uint64_t now_us);

/* Optional: describes the first link's Wi-Fi. bssid is big-endian in the low 48 bits. Pass 0 for an
 * unknown bssid or signal_dbm. */
int quayvox_set_radio_state(quayvox_headset *headset, uint64_t now_us, bool has_power_save, uint64_t bssid,
                            int32_t signal_dbm);

/* Optional: call it at each fix, in WGS 84 degrees. Pass 0 for an unknown accuracy_m. The latest fix
 * is sent only with an emergency, and during an evacuation. */
int quayvox_set_position(quayvox_headset *headset, uint64_t now_us, double latitude, double longitude,
                         double accuracy_m);

/* After the command "announcements en" or "announcements da", each "announcement" event has an id and
 * a text. Synthesize the text on another thread, and pass its mono samples at QUAYVOX_SAMPLE_RATE.
 * The library sets their level, plays them between alarms, and discards them if they are outdated. */
int quayvox_supply_announcement(quayvox_headset *headset, uint32_t id, const float *samples, size_t sample_count);

#ifdef __cplusplus
}
#endif

#endif
