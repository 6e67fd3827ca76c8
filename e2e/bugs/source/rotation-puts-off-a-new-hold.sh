#!/bin/bash
# A new `hold` is run on all that the source holds, by its present name (DIR3, DIR8, PIN1). The operator replaces `kept_for` by hold commands. The names
# rotate while `hold` runs for a job's snapshot, so it hits another. The source sees that, and yet waits a minute before it tries again. The site
# prunes what isn't held after 30 s. In the control the names rotate just after the command.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-machines/rotation.bash"
copies_source
rotate && cp "$DATA/file" "$W/truth/file"
small_up --source "directory:$COPIES/hourly.*"
must view job 0
rotate && must snap >/dev/null
mkdir "$W/marks"
cat >"$W/mark" <<-END
	#!/bin/bash
	if [ \$1 = hold ] && mkdir $W/stalled 2>/dev/null; then while [ -d $W/stalled ] && [ ! -e $W/go ]; do sleep 0.1; done; fi
	id=\$(stat -c %i-%.9W "\$2") || exit 1
	[ \$1 = is-held ] || echo "\$1 \${2##*/}" >>$W/commands
	case \$1 in hold) touch $W/marks/\$id ;; release) rm -f $W/marks/\$id ;; is-held) test -e $W/marks/\$id ;; esac
END
chmod 755 "$W/mark"
reconfigure -e '/^kept_for/d' -e "/^\[source.directory\]/a hold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']"
must within 30 test -d "$W/stalled"
! control || { touch "$W/go" && must within 20 site_holds "$COPIES/hourly.1"; }
rotate && touch "$W/go"
must snap >/dev/null
within 30 site_holds "$COPIES/hourly.2" || rm -rf "${COPIES:?}/hourly.2"
reads "$W/job/file" "$W/truth/file" 15 || bug "the source ran [$(commands)], the site pruned the job's hourly.2, and the job got: $WHY"
held "the job read its file"
