"""No site goes to a receiver by its row's position if the file seems to name another."""

import pytest

from spectrum_watch.cluster.locations import read_locations, read_site_entries
from spectrum_watch.errors import InputError


def write_sites(tmp_path, columns, cells):
    path = tmp_path / "sites.csv"
    path.write_text(f"{columns},lat,lon\n" + "".join(f"{cell},1,2\n" for cell in cells))
    return path


@pytest.mark.parametrize(
    ("columns", "cells", "cause"),
    [
        ("Receiver", ["2", "0", "1"], "'receiver' numbers the rows"),
        ("node", ["receiver-1", "receiver-0", "receiver-2"], "'node' numbers the rows"),
        ("id,ID", ["0,2", "1,0", "2,1"], "several columns for id"),
    ],
)
def test_ambiguous_ids_are_refused(tmp_path, columns, cells, cause):
    path = write_sites(tmp_path, columns, cells)
    for read in read_locations, lambda path: read_site_entries(path, 3):
        with pytest.raises(InputError, match=cause):
            read(path)


@pytest.mark.parametrize("cells", [["1", "2", "3"], ["120", "35", "60"], ["Oslo", "1", "0"]])
def test_other_columns_are_ignored(tmp_path, cells):
    assert len(read_site_entries(write_sites(tmp_path, "site", cells), 3)) == 3
