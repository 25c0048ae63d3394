"""The form that loads a licence register, in a real browser."""

import os

import pytest
from playwright.sync_api import expect

from tests.gateway.dashboard_steps import click_button, hold_request
from tests.gateway.mock_cluster import ADMIN_TOKEN, MockCluster

VALID_REGISTER = "id,low MHz,high MHz\nL1,100,101\n"


@pytest.fixture(scope="module")
def mock(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.log.append()
        mock.start_gateways(0)
        yield mock


@pytest.fixture
def output(page):
    page.add_init_script(f"sessionStorage.setItem('spectrum-watch-token', '{ADMIN_TOKEN}')")
    page.goto("/#licences")
    return page.locator("form:has([type=file]) output")


def choose_file(page, path, text):
    path.write_text(text, "utf-8")
    page.get_by_label("CSV file").set_input_files(path)


def test_choices_are_asked_saved_and_reused(page, output, tmp_path):
    text = (
        "Nr;Inhaber;von;bis;Zustand;valid until;<b>Ort</b>;__proto__\n"
        "L1;Müller;100,5;101;aktiv;1900-01-01;<img src=x>;a\n"
        "L2;Schulz;105;106;widerrufen;2098-12-31;Bonn;b\n"
    )
    choose_file(page, tmp_path / "register.csv", text)
    click_button(page, "Replace all licences")
    expect(output).to_contain_text("register.csv needs 7 more choices")
    expect(page.get_by_role("cell", name="<img src=x> · Bonn")).to_be_visible()
    fields = {"Inhaber": "holder", "von": "low (MHz)", "bis": "high (MHz)", "Zustand": "status"}
    for name, field in fields.items():
        page.get_by_label(f"Column {name}").select_option(field)
    click_button(page, "Ignore the remaining unrecognized columns")
    page.get_by_label("Placeholder 1900-01-01").select_option(label="an empty cell")
    click_button(page, "Check")
    expect(output).to_contain_text("needs 2 more choices")
    expect(page.locator("main")).not_to_contain_text("--")
    page.get_by_label("Status aktiv").select_option("active")
    page.get_by_label("Status widerrufen").select_option("cancelled")
    click_button(page, "Replace all licences")
    expect(output).to_contain_text("1 licence applies from")
    expect(output).to_contain_text("Ignored columns: <b>Ort</b>, __proto__")
    expect(page.get_by_role("cell", name="Müller", exact=True)).to_be_visible()

    choose_file(page, tmp_path / "next.csv", text.replace("widerrufen", "aktiv"))
    click_button(page, "Check")
    expect(output).to_contain_text("next.csv: 2 licences would apply")
    expect(page.get_by_text("chosen earlier by note")).to_have_count(8)
    page.get_by_label("Status aktiv").select_option("expired")
    expect(output).to_be_empty()
    click_button(page, "Check")
    expect(output).to_contain_text("To remove every licence, select")


def test_search_keeps_the_file_and_its_choices_and_the_list_is_extended(page, output, tmp_path):
    rows = "".join(f"L{number},100,x\n" for number in range(1100))
    choose_file(page, tmp_path / "register.csv", "id,f MHz,Standort\n" + rows)
    click_button(page, "Check")
    page.get_by_label("Column Standort").select_option("ignore")
    page.get_by_label("Licence or holder").fill("L")
    click_button(page, "Show")
    click_button(page, "Replace all licences")
    expect(output).to_contain_text("1,100 licences apply from")
    for row_count in (500, 1000):
        expect(page.locator("tbody tr")).to_have_count(row_count)
        click_button(page, "Load more")
    expect(page.locator("tbody tr")).to_have_count(1100)


def test_result_of_a_check_is_not_shown_beside_another_file(page, output, tmp_path):
    choose_file(page, tmp_path / "valid.csv", VALID_REGISTER)
    click_button(page, "Check")
    expect(output).to_contain_text("1 licence would apply")
    choose_file(page, tmp_path / "invalid.csv", "x")
    expect(output).to_be_empty()
    expect(page.locator(".choices")).to_be_empty()

    choose_file(page, tmp_path / "valid.csv", VALID_REGISTER)
    with hold_request(page, "**/v1/licences?dry_run=true*") as routes:
        click_button(page, "Check")
    choose_file(page, tmp_path / "invalid.csv", "x")
    routes[0].continue_()
    expect(page.locator("form[aria-busy]")).to_have_count(0)
    expect(output).to_be_empty()
    expect(page.locator(".choices")).to_be_empty()


@pytest.mark.parametrize("button", ["Check", "Replace all licences"])
@pytest.mark.parametrize("refused_text", ["", "id,low MHz,high MHz\nL1,100,\n"])
def test_file_that_was_corrected_on_disk_is_chosen_again(
    page, output, tmp_path, button, refused_text
):
    path = tmp_path / "register.csv"
    choose_file(page, path, refused_text)
    click_button(page, button)
    expect(output).to_contain_text("failed: register.csv: line")
    path.write_text(VALID_REGISTER)
    os.utime(path, (0, path.stat().st_mtime + 60))
    click_button(page, button)
    expect(output).to_contain_text("register.csv has changed since it was chosen")
    page.get_by_label("CSV file").set_input_files(path)
    click_button(page, button)
    expect(output).to_contain_text("register.csv: 1 licence ")


def test_search_that_was_answered_before_a_replacement_is_repeated(page, output, tmp_path):
    choose_file(page, tmp_path / "register.csv", "id,low MHz,high MHz\nreplaced,100,101\n")
    with hold_request(page, "**/v1/licences?dry_run=false*") as changes:
        click_button(page, "Replace all licences")
    with hold_request(page, "**/v1/licences?search=*") as searches:
        page.goto("/#licences?search=replaced")
    outdated_response = searches[0].fetch()
    changes[0].continue_()
    expect(page.locator("#outcomes")).to_contain_text("1 licence applies from")
    searches[0].fulfill(response=outdated_response)
    expect(page.get_by_label("CSV file")).to_be_visible()
    expect(page.get_by_role("cell", name="replaced")).to_be_visible()


def test_late_answer_to_a_closed_view_leaves_the_form_in_the_open_one(page, output, tmp_path):
    choose_file(page, tmp_path / "register.csv", VALID_REGISTER)
    with hold_request(page, "**/v1/licences?search=first*") as searches:
        page.goto("/#licences?search=first")
    page.goto("/#licences?search=second")
    expect(page.get_by_label("CSV file")).to_be_visible()
    with page.expect_request_finished(lambda request: "search=first" in request.url):
        searches[0].continue_()
    click_button(page, "Check")
    expect(output).to_contain_text("1 licence would apply")
