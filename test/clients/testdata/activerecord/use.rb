# Prints what models read and write, under the schema of the second migration.
require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))

class Account < ActiveRecord::Base
  has_many :notes
end

class Note < ActiveRecord::Base
  belongs_to :account
end

class Label < ActiveRecord::Base; end

class Starred < ActiveRecord::Base
  self.table_name = "starred"
end

def refused
  yield
rescue ActiveRecord::StatementInvalid => error
  p error.class
end

ann = Account.create!(email: "ann@example.com", settings: { theme: "dark", size: 1.5 }, raw: [1, nil], last_address: "10.0.0.1",
                      network: "10.0.0.0/8", roles: %w[a b], balance: "1.005", patience: 90.minutes)
ann.notes.create!([{ text: "one", stars: 2 }, { text: "two", stars: 3 }])
p ann.reload.attributes.except("id", "created_at", "updated_at")
p Account.where("settings ->> 'theme' = ?", "dark").where("settings @> ?", { size: 1.5 }.to_json).where("? = ANY (roles)", "a").pluck(:email)
p Account.where("last_address << network").eager_load(:notes).order("notes.text").limit(1).flat_map { |account| account.notes.map(&:text) }
p Account.joins(:notes).group(:email).sum(:stars), Starred.pluck(:stars)
refused { Account.create!(email: "ann@example.com") }
refused { Note.create!(account_id: 999_999) }
refused { ann.notes.create!(stars: -1) }

Account.transaction do
  ann.lock!.increment!(:visits)
  Account.transaction(requires_new: true) do
    ann.notes.delete_all(:delete_all)
    raise ActiveRecord::Rollback
  end
end
p [ann.reload.visits, Note.count]

Label.upsert_all([{ id: 500, name: "imported" }, { id: 501, name: "too" }])
Label.connection.reset_pk_sequence!("labels")
p Label.create!(name: "next").id
p Label.find_each(batch_size: 2).map(&:name).sort
ann.delete
p Note.count
