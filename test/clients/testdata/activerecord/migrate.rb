# Usage: migrate.rb DIRECTORY VERSION. Migrates up or down to the version, and prints the schema as db/schema.rb would have it.
require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Migration.verbose = false
connection = ActiveRecord::Base.connection
ActiveRecord::MigrationContext.new(ARGV[0], connection.schema_migration).migrate(Integer(ARGV[1]))
puts ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string.lines.grep_v(/extension/).reject(&:blank?)
