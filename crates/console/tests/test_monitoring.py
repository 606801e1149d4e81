"""A browser affects the alarms and status of a safety-critical crew only if it talks there."""

import time

import pytest
from console_page import Console
from local_cluster import wait_until
from playwright.sync_api import Error, expect
from test_voice import account, open_voice
from voice_testbed import request_status

__all__ = ["account", "open_voice"]

# Twice the time within which the loss of a supervised member sounds the alarm.
OBSERVATION_DURATION_S = 4


@pytest.fixture
def voice(cluster, crew, open_voice, talker, listener):
    cluster.apply_operations(
        {"op": "update_channel", "channel": crew.channel, "safety_critical": True}
    )
    voice = open_voice()
    voice.listen_to(crew.channel)
    yield voice
    cluster.run_ctl("channel", "remove", crew.channel, "--confirm")


def crash_page(page):
    with page.expect_event("crash"), pytest.raises(Error):
        page.goto("chrome://crash")


def count_alarms(headset, account):
    return len(headset.find_events("member_dropped", user=f"{account} (console)"))


def test_loss_of_a_listening_browser_does_not_affect_the_crew(
    console: Console, voice, account, crew, talker, listener
):
    card = console.find_region(crew.channel)
    expect(card).to_contain_text("3 of 3 online")
    time.sleep(OBSERVATION_DURATION_S)
    wait_until(lambda: not voice.get_status()["lost_members"])
    crash_page(voice.page)
    expect(card).to_contain_text("2 of 3 online", timeout=20_000)
    time.sleep(OBSERVATION_DURATION_S)
    assert [count_alarms(headset, account) for headset in (talker, listener)] == [0, 0]
    expect(card).to_have_class("card")


def test_listening_browser_is_warned_of_a_lost_speaker(voice, crew, talker):
    time.sleep(OBSERVATION_DURATION_S)
    talker.process.kill()
    wait_until(lambda: voice.get_status()["lost_members"] == [crew.talker])


@pytest.mark.parametrize("is_selected", [True, False])
def test_browser_is_supervised_only_on_its_talk_channel(voice, account, crew, talker, is_selected):
    voice.select_channel(crew.channel)
    if not is_selected:
        voice.listen_to(crew.other_channel)
        voice.select_channel(crew.other_channel)
    time.sleep(OBSERVATION_DURATION_S)
    previous_count = count_alarms(talker, account)
    crash_page(voice.page)
    if is_selected:
        wait_until(lambda: f"{account} (console)" in request_status(talker)["lost_members"])
    else:
        time.sleep(OBSERVATION_DURATION_S)
    assert (count_alarms(talker, account) > previous_count) == is_selected


def test_a_listening_browser_with_no_microphone_or_with_voice_off_is_no_risk(
    console, open_voice, crew, safety_channel_in_use
):
    voice = open_voice(permissions=())
    voice.listen_to(crew.channel)
    card = console.find_region(crew.channel)
    expect(card).to_contain_text("3 of 3 online")
    time.sleep(OBSERVATION_DURATION_S)
    expect(card).to_have_class("card")
    voice.click_button("Turn voice off")
    expect(card).to_contain_text("2 of 3 online")
    expect(card).to_have_class("card")


@pytest.mark.parametrize("is_selected", [True, False])
def test_an_offline_browser_is_a_risk_only_on_its_talk_channel(console, voice, crew, is_selected):
    voice.select_channel(crew.channel)
    voice.listen_to(crew.other_channel)
    voice.select_channel(crew.other_channel)
    if is_selected:
        voice.select_channel(crew.channel)
    time.sleep(OBSERVATION_DURATION_S)
    voice.click_button("Turn voice off")
    console.page.reload()
    console.search_board(crew.suffix)
    card = console.find_region(crew.channel)
    expect(card).to_contain_text("2 of 3 online")
    (expect(card).not_to_have_class if is_selected else expect(card).to_have_class)("card")
