import pytest

from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_cluster_file_in_another_encoding_is_refused_with_advice(tmp_path, encoding):
    (tmp_path / "cluster.toml").write_text('cluster_id = "Zürich"\n', encoding=encoding)
    with pytest.raises(InputError, match=r"cluster\.toml is not UTF-8 text; save it as UTF-8"):
        Cluster.load(tmp_path)
