/* Calls each function through the header, with valid and invalid arguments. It sends nothing.
 * Usage: arguments CREDENTIALS_FILE. crates/quayvox/tests/integration/c_interface.rs runs it. */
#include <assert.h>
#include <math.h>
#include <string.h>

#include "quayvox.h"

#define EXPECT_ERROR(call, text) assert((call) == QUAYVOX_ERROR && strstr(quayvox_get_error(), text))

static const char *get_status(quayvox_headset *headset) {
    quayvox_datagram datagram;
    const char *json;
    while (quayvox_poll_datagram(headset, 0, &datagram) == 1) {}
    while (quayvox_poll_event(headset, &json) == 1) {}
    assert(quayvox_execute_command(headset, 0, "status") == 0 && quayvox_poll_event(headset, &json) == 1);
    return json;
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 2);
    quayvox_headset *headset;
    quayvox_options options = {0};
    EXPECT_ERROR(quayvox_open_headset(NULL, 0, &headset), "options must not be NULL");
    EXPECT_ERROR(quayvox_open_headset(&options, 0, NULL), "headset must not be NULL");
    EXPECT_ERROR(quayvox_open_headset(&options, 0, &headset), "abi_version must be 1, got 0");
    options.abi_version = QUAYVOX_ABI_VERSION;
    EXPECT_ERROR(quayvox_open_headset(&options, 0, &headset), "credentials_path must not be NULL");
    options.credentials_path = "missing.json";
    EXPECT_ERROR(quayvox_open_headset(&options, 0, &headset), "cannot read missing.json");
    options.credentials_path = arguments[1];
    options.site = "missing";
    EXPECT_ERROR(quayvox_open_headset(&options, 0, &headset), "site must be one of");
    options.site = "site-0";
    options.output_latency_us = 2000000;
    EXPECT_ERROR(quayvox_open_headset(&options, 0, &headset), "output_latency_us must be at most");
    assert(headset == NULL);
    quayvox_close_headset(headset);
    options.input_latency_us = 3000;
    options.output_latency_us = 4000;
    assert(quayvox_open_headset(&options, 0, &headset) == 0);

    quayvox_datagram datagram;
    uint64_t now_us = 0;
    while (quayvox_poll_datagram(headset, now_us, &datagram) == 0)
        assert(quayvox_get_deadline(headset, &now_us) == 0 && now_us < 10000000);
    assert(datagram.destination.ip[0] == 127 && !datagram.destination.is_ipv6);
    assert(datagram.uses_link[0] && !datagram.uses_link[1] && datagram.length > 0);
    /* The first datagram is a line probe. Its reply differs in one bit of the session index. */
    assert(!datagram.is_best_effort);
    datagram.bytes[5] ^= 1;
    assert(quayvox_handle_datagram(headset, now_us, &datagram.destination, datagram.bytes, datagram.length) == 0);
    /* A handshake follows, whose first datagram has QUIC's long header. */
    while (!(datagram.bytes[0] & 0x80))
        if (quayvox_poll_datagram(headset, now_us, &datagram) == 0)
            assert(quayvox_get_deadline(headset, &now_us) == 0 && now_us < 10000000);
    assert(datagram.is_best_effort);

    const quayvox_address *source = &datagram.destination;
    assert(quayvox_handle_datagram(headset, now_us, source, datagram.bytes, 0) == 0);
    assert(quayvox_handle_datagram(headset, now_us, source, datagram.bytes, datagram.length) == 0);
    EXPECT_ERROR(quayvox_handle_datagram(headset, now_us, source, datagram.bytes, SIZE_MAX), "length");
    EXPECT_ERROR(quayvox_handle_datagram(headset, now_us, source, NULL, 1), "bytes");
    EXPECT_ERROR(quayvox_handle_datagram(headset, now_us, NULL, datagram.bytes, 1), "source");
    EXPECT_ERROR(quayvox_poll_datagram(NULL, now_us, &datagram), "headset");
    EXPECT_ERROR(quayvox_poll_datagram(headset, UINT64_MAX, &datagram), "now_us");
    EXPECT_ERROR(quayvox_poll_datagram(headset, now_us, NULL), "datagram");
    EXPECT_ERROR(quayvox_get_deadline(headset, NULL), "deadline_us");
    EXPECT_ERROR(quayvox_poll_event(headset, NULL), "json");
    EXPECT_ERROR(quayvox_execute_command(headset, now_us, NULL), "command must not be NULL");
    EXPECT_ERROR(quayvox_execute_command(headset, now_us, "\xff"), "command must be UTF-8");
    EXPECT_ERROR(quayvox_execute_command(headset, now_us, "shout"), "unknown command");
    EXPECT_ERROR(quayvox_execute_command(headset, now_us, "press"), "cannot talk");
    EXPECT_ERROR(quayvox_set_radio_state(headset, now_us, true, UINT64_MAX, -60), "bssid");
    assert(quayvox_set_radio_state(headset, now_us, true, 0x02005e100001, -60) == 0);
    assert(quayvox_handle_address_change(headset, now_us) == 0);

    float samples[240] = {NAN, INFINITY, -1e30f};
    EXPECT_ERROR(quayvox_capture_audio(headset, now_us, NULL, 1), "samples");
    EXPECT_ERROR(quayvox_render_audio(headset, now_us, samples, SIZE_MAX), "sample_count");
    assert(quayvox_capture_audio(headset, now_us, samples, 240) == 0);
    assert(quayvox_render_audio(headset, now_us, samples, 240) == 0 && isfinite(samples[0]));
    assert(quayvox_set_device_faults(headset, now_us, false, true, false) == 0);
    const char *status = get_status(headset);
    assert(strstr(status, "\"input_level\":1.0") && strstr(status, "\"device_delay_ms\":7.0"));
    assert(strstr(status, "\"is_microphone_lost\":false,\"is_earpiece_lost\":true,\"is_talk_control_lost\":false"));

    EXPECT_ERROR(quayvox_set_position(headset, now_us, 91, 10, 0), "latitude");
    EXPECT_ERROR(quayvox_set_position(headset, now_us, 56, NAN, 0), "longitude");
    assert(quayvox_set_position(headset, now_us, 56, 10, 0) == 0);
    EXPECT_ERROR(quayvox_execute_command(headset, now_us, "say-channel"), "announcements are off");
    EXPECT_ERROR(quayvox_supply_announcement(headset, 1, NULL, 1), "samples");
    EXPECT_ERROR(quayvox_supply_announcement(headset, 1, samples, QUAYVOX_MAX_ANNOUNCEMENT_SAMPLE_COUNT + 1), "sample_count");
    assert(quayvox_supply_announcement(headset, 1, samples, 0) == 0);
    EXPECT_ERROR(quayvox_enrol_headset("QV1-", NULL, NULL), "credentials_path");
    EXPECT_ERROR(quayvox_enrol_headset(NULL, NULL, "missing.json"), "token must not be NULL");
    EXPECT_ERROR(quayvox_enrol_headset("QV1-", NULL, "missing.json"), "enrolment token must have the form");
    assert(quayvox_enrol_headset(NULL, NULL, arguments[1]) == 0);

    assert(quayvox_enable_echo_cancellation(headset) == 0);
    for (int index = 0; index < 4; index++) assert(quayvox_capture_audio(headset, now_us, samples, 240) == 0);
    assert(quayvox_execute_command(headset, now_us, "volume 150") == 0);
    quayvox_close_headset(headset);
    options.is_listen_only = true;
    assert(quayvox_open_headset(&options, 0, &headset) == 0);
    status = get_status(headset);
    assert(strstr(status, "\"volume_percent\":150") && strstr(status, "\"talk_mode\":\"off\""));
    quayvox_close_headset(headset);
    return 0;
}
